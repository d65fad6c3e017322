#!/bin/bash
# chain-3 (with HALVES=1, chain-1) where the base node still answers, but has lost its peers.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--base-interval', '2s', '--block-interval', '500ms', '--any-simulator')
near, far = net.gateways
HALVES = os.environ.get('HALVES')
side = [far, net.producers[1], *net.signers[2:]] if HALVES else [far, *net.signers[1:]]
second = SecondBaseNode(net, side)
net.start()
paid = net.pay(far, sender=1)
paid.get('height') or no_scene(f'no payment: {paid}')
need(10, 'the block everywhere', lambda: all(n.height() >= paid['height'] for n in net.nodes))
if not CONTROL: second.lose_peers()
if HALVES: net.cut(side)
need(90, 'the payment to be final', lambda: http(f'{near.url}/v1/transfers/{paid["id"]}').get('status') == 'final')
time.sleep(40)  # twenty base intervals
lower = lower_statuses(net, far, paid)
net.show()
if lower: broken('40 s after one gateway said final, the other said ' + ', '.join(lower))
holds('no answer took final back')
PYTHON
