# A payment in one request
