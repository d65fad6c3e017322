#!/bin/bash
# A stream that is refused gives a token older than its Last-Event-ID, and that token lets its client read an older balance.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--block-interval', '500ms')
net.start()
near, far = net.gateways
net.cut([far])
time.sleep(3)
paid = net.pay(near, sender=1, receiver=2, amount=500)
paid.get('height') or no_scene(f'no payment: {paid}')
path = '/v1/events?account=' + account(2).hex()
for line in urllib.request.urlopen(f'{near.url}{path}&from={paid["height"]}', timeout=20):
    if line.startswith(b'id: '):
        last = line[4:].strip().decode()
    if paid['id'].encode() in line:
        break
code, reply, headers = ask(far.url + path, None, {'Last-Event-ID': last, **({'Quillway-Seen': last} if CONTROL else {})})
code == 503 or no_scene(f'the stream was not refused: {code}')
token = headers['Quillway-Seen']
code, reply, _ = ask(f'{far.url}/v1/accounts/{account(2).hex()}?allow_stale=true', None, {'Quillway-Seen': token})
if int(token[:16], 16) < int(last[:16], 16):
    broken(f'the id had height {int(last[:16], 16)}, and the refusal has the token {token}; sent back, it gets {code} and the balance '
           f'after block {reply.get("height")}, though the stream showed a payment in block {paid["height"]}')
holds('the token is as new as the id')
PYTHON
