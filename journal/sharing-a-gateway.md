# Sharing a gateway between clients
