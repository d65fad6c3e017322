#!/bin/bash
# A gateway that is cut off calls a final payment confirmed, to a client that did not ask for an old answer.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--base-interval', '2s', '--block-interval', '500ms')
net.start()
near, far = net.gateways
paid = net.pay(far, sender=1)
paid.get('height') or no_scene(f'no payment: {paid}')
if not CONTROL:
    net.cut([far], [n for n in net.all if n != far])
need(90, 'the payment to be final', lambda: http(f'{near.url}/v1/transfers/{paid["id"]}').get('status') == 'final')
time.sleep(2)
lower = []
for name, path, body in (('look-up', f'/v1/transfers/{paid["id"]}', None), ('receipt', f'/v1/transfers/{paid["id"]}/receipt', None),
                         ('block', f'/v1/blocks/{paid["height"]}', None), ('history', f'/v1/accounts/{account(1).hex()}/transfers?to_height={paid["height"]}', None),
                         ('sending again', '/v1/transfers', {'transfer': net.transfer(1, 999, 1, 0)})):
    code, reply, headers = ask(far.url + path, body)
    status = (reply.get('transfers') or [reply])[0].get('status')
    say(name, code, status, 'Quillway-Stale:', headers.get('Quillway-Stale'))
    if code == 200 and status in ('pending', 'confirmed', 'anchored'):
        lower.append(f'{name}: {status}')
if lower:
    broken('after one gateway said final, the other said ' + ', '.join(lower))
holds('no answer took final back')
PYTHON
