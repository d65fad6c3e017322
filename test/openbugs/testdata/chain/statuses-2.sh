#!/bin/bash
# chain-4 where the missing quarter is connected, but does not vote.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--block-interval', '500ms', signers=8, clocks=True)
for s in net.signers[:3]:
    s.set_clock(-int(os.environ.get('SLOW', 3600)))
net.start()
gateway = net.gateways[0]
net.pay(gateway, sender=1).get('height') or no_scene('no payment while all are up')
for s in net.signers[6:]:
    s.kill()
if not CONTROL:  # they come back on new machines, which cannot reach the base node yet; in the control they stay down
    net.cut(net.signers[6:], [net.base])
    for s in net.signers[6:]:
        s.wipe(); s.start()
for _ in range(3):
    time.sleep(10)
    say('height', gateway.height(), [s.state().get('phase') for s in net.signers])
before, began = gateway.height(), time.time()
paid = net.pay(gateway, sender=2, seconds=60)
time.sleep(max(0, began + 60 - time.time()))
net.show()
if os.environ.get('LOGS'): sh(f'mkdir -p {os.environ["LOGS"]}; cp {net.dir}/*.log {os.environ["LOGS"]}'); [say(n, n.doctor().stdout, n.state()) for n in (net.signers[0], net.signers[6], net.producers[1])]
blocks = gateway.height() - before
if not paid.get('height'):
    broken(f'{blocks} blocks in 60 s, of 120 that were due; the payment is {paid.get("status")}')
holds(f'{blocks} blocks came')
PYTHON
