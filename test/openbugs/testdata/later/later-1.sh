#!/bin/bash
# A third of the weight and one producer with fast clocks now date the chain an hour ahead, though two thirds of the clocks are right.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--base-interval', '10m', signers=6, gateways=1, clocks=True)
net.start()
gateway = net.gateways[0]
ahead = lambda: gateway.state().get('time_ms', 0) / 1000 - time.time()
def blocks(count):
    height = gateway.height()
    need(60, 'more blocks', lambda: gateway.height() >= height + count)

# One site's time server is wrong. Its machines follow it within seconds of each other.
site = net.signers[:1 if CONTROL else 2]
for node in site:
    node.set_clock(3600)
blocks(5)
site.append(net.by_key(net.signers[-1].state().get('producer')))
site[-1].set_clock(3600)
blocks(3)
for node in site:
    node.set_clock(0)
blocks(5)
if ahead() > 60:
    broken('four signers of six always had right clocks, and all have now, but blocks are dated %.0f s ahead' % ahead())
holds('the newest block is dated %.0f s ahead' % ahead())
PYTHON
