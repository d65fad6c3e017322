#!/bin/bash
# Gateways and three signers lose the base node. Blocks flow and balances are served, but quillway status reports an outage.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--base-interval', '2s', '--block-interval', '500ms')
net.start()
if not CONTROL: net.cut(net.gateways + net.signers[int(os.environ.get('SPARED', 1)):], [net.base])
time.sleep(25)
sent, balance, status = (net.run(*a) for a in (('send', 'dev:2', '1', '--from', 'dev:3', '--timeout', '20s'), ('balance', 'dev:3'), ('status',)))
say(status.stdout)
(sent.returncode or balance.returncode) and no_scene('there is an outage')
if 'too few signers vouch' in status.stdout or 'OUTAGE' in status.stdout:
    broken(f'send and balance work and all signers vouch, but status reports an outage of signers, and exits with {status.returncode}')
holds('no outage is reported')
PYTHON
