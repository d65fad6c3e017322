#!/bin/bash
# chain-3's scene, where the gateway gets the payment's block only while the repeated POST waits.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
import concurrent.futures
net = Net('--base-interval', '2s', '--block-interval', '500ms')
net.start()
near, far = net.gateways
net.cut([far] + net.signers[1:], [net.base])
time.sleep(9)
if not CONTROL: far.pause()
paid = net.pay(near, sender=1)
paid.get('height') or no_scene(f'no payment: {paid}')
need(90, 'the payment to be final', lambda: http(f'{near.url}/v1/transfers/{paid["id"]}').get('status') == 'final')
time.sleep(2)
pool, lower = concurrent.futures.ThreadPoolExecutor(), []
asked = {q: pool.submit(ask, far.url + '/v1/transfers' + q, {'transfer': net.transfer(1, 999, 1, 0)}, timeout=40) for q in ('?wait=confirmed', '?wait=confirmed&proof=true', '?wait=final&timeout=15s')}
time.sleep(0.3)
far.resume()
for q, f in asked.items():
    code, reply, headers = f.result()
    say(q, code, reply.get('status'), reply.get('code'), reply.get('reason'), headers.get('Quillway-Stale'))
    if reply.get('reason') == 'cut_off': no_scene('the pause was so long that the links broke; pending with cut_off is as promised')
    if reply.get('status') in ('confirmed', 'anchored'):
        lower.append(f'{q}: {reply["status"]}' + ('' if headers.get('Quillway-Stale') else ' (unmarked)'))
lower += lower_statuses(net, far, paid)
far.running() or no_scene(f'the gateway ended with {far.process.poll()}' + str(say(open(far.log).read()[-6000:]) or ''))
if lower: broken('after one gateway said final, the other said ' + ', '.join(lower))
holds('no answer took final back')
PYTHON
