#!/bin/bash
# A gateway that has lost its base node answers a payment that is sent again with a token with an old status, and no mark.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--base-interval', '2s', '--block-interval', '500ms')
net.start()
own, other = net.gateways
if not CONTROL:
    net.cut([own], [net.base])
    need(40, 'base_lags', lambda: http(own.url + '/v1/status?allow_stale=true').get('base_lags'))
transfer, id = sign(net, 1, 2, 5, 0)
code, reply, headers = ask(own.url + '/v1/transfers?wait=confirmed', {'transfer': transfer}, timeout=40)
reply.get('height') or no_scene(f'no payment: {reply}')
token = {'Quillway-Seen': headers['Quillway-Seen']}
need(90, 'the payment to be final', lambda: http(f'{other.url}/v1/transfers/{id}').get('status') == 'final')
time.sleep(8)
looked = ask(f'{own.url}/v1/transfers/{id}', None, token)[1]
for query in '', '?wait=final&timeout=10s':
    code, reply, headers = ask(own.url + '/v1/transfers' + query, {'transfer': transfer}, token, 30)
    code or no_scene('no reply')
    if code == 200 and reply['status'] != 'final' and not headers.get('Quillway-Stale'):
        broken(f'8 s after it was final, POST /v1/transfers{query} says {reply["status"]}, with no Quillway-Stale; '
               f'a look-up with the same token says {looked.get("code") or looked.get("status")}')
holds('the gateway says final, or that it cannot tell')
PYTHON
