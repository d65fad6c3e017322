#!/bin/bash
# chain-9 where the gateway and two signers lose the base node, the signers one base block later.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--base-interval', '15s', '--block-interval', '500ms')
net.start()
near, far = net.gateways
plain = open(net.base.config).read()
def mine_to(height):
    net.base.stop(); open(net.base.config, 'w').write(f'mine_to = {height}\n' + plain); net.base.start()
    need(30, 'base blocks', lambda: near.state().get('base_height', 0) >= height)
mine_to(1)
net.base.stop(); net.base.image(); net.base.start()
paid = net.pay(far, sender=1)
status = lambda g: http(f'{g.url}/v1/transfers/{paid["id"]}').get('status')
need(90, 'an anchor', lambda: status(far) == 'anchored')
height = far.state()['base_height']
net.cut(net.producers + [far], [net.base])  # the producers, so that no new anchor comes at once
mine_to(height + 1)
need(20, 'the signers', lambda: all(s.state().get('base_height', 0) > height for s in net.signers))
if not CONTROL: net.cut(net.signers[2:], [net.base])
net.base.stop(); net.base.roll_back(); mine_to(height + 3)
need(30, 'the reorg', lambda: status(near) == 'confirmed')
time.sleep(15)
code, reply, headers = ask(f'{far.url}/v1/transfers/{paid["id"]}?wait=anchored&timeout=1s')
say('a reorg', height, 'deep;', code, reply.get('status'), headers.get('Quillway-Stale'), '/readyz', ask(far.url + '/readyz')[0])
net.show()
if reply.get('status') == 'anchored' and status(near) == 'confirmed':
    broken(f'15 s after half the signers read the reorg it says anchored, with Quillway-Stale: {headers.get("Quillway-Stale")}')
holds('it does not say anchored')
PYTHON
