#!/bin/bash
# A history with an empty memo filter gives every transfer, whatever its memo.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--block-interval', '500ms')
net.start()
url = net.gateways[0].url
memos = [b'order-1', b'', b'order-2']
reply = ask(url + '/v1/transfers/batch?wait=confirmed', {'transfers': [sign(net, 1, 2, 5, n, memo=m)[0] for n, m in enumerate(memos)]}, timeout=40)[1]
all(r.get('height') for r in reply['results']) or no_scene(f'no payments: {reply}')
memo = memos[0].hex() if CONTROL else ''
code, reply, _ = ask(f'{url}/v1/accounts/{account(2).hex()}/transfers?memo={memo}')
if code == 400 and not CONTROL:
    holds('an empty filter is refused')
code == 200 or no_scene(f'{code} {reply}')
given = [t['memo'] for t in reply['transfers']]
if given != [memo]:
    broken(f'?memo={memo} gives the transfers with the memos {[bytes.fromhex(m).decode() for m in given]}')
holds('only the transfer with that memo is given')
PYTHON
