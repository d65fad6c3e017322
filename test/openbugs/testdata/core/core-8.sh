#!/bin/bash
# While the base node is down and blocks flow, signers whose clocks are fast stop for good.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--base-interval', '5s', clocks=True)  # six base intervals are then 30 s
for signer in net.signers[:2]:
    signer.set_clock(0 if CONTROL else 60)
net.start()
gateway = net.gateways[0]
need(30, 'a base block', lambda: all(s.state().get('base_height') for s in net.signers))
time.sleep(10)
net.pay(gateway, sender=1).get('height') or no_scene('no payment while the base node is up')
net.base.stop()
time.sleep(45)
height = gateway.height()
if net.pay(gateway, sender=2, seconds=45).get('height'):
    holds('blocks flow without the base node')
net.show()
broken(f'{gateway.height() - height} blocks in 45 s, though every signer, producer and gateway is up and connected, and none has restarted')
PYTHON
