#!/bin/bash
# With never more than one wrong clock at a time, old readings add up and date the chain an hour ahead.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--base-interval', '10m', gateways=1, clocks=True)
net.start()
gateway = net.gateways[0]
ahead = lambda: gateway.state().get('time_ms', 0) / 1000 - time.time()
def blocks(count):
    height = gateway.height()
    need(60, 'more blocks', lambda: gateway.height() >= height + count)

for signer in [net.signers[0]] * 3 if CONTROL else net.signers[:3]:
    signer.set_clock(3600)
    blocks(3)
    signer.set_clock(0)
    blocks(3)
if ahead() > 60:
    broken('only one clock was ever wrong at a time, and never a producer\'s, but blocks are dated %.0f s ahead' % ahead())
holds('the newest block is dated %.0f s ahead' % ahead())
PYTHON
