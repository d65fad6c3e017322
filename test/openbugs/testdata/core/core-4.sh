#!/bin/bash
# One item that is not a string has a whole batch refused for good.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net('--block-interval', '500ms')
net.start()
batch = [net.transfer(1, 2, 5, 0), '7' if CONTROL else 7, net.transfer(3, 2, 5, 0)]
code, reply, _ = ask(net.gateways[0].url + '/v1/transfers/batch?wait=confirmed', {'transfers': batch}, timeout=40)
if code == 400:
    broken(f'two good transfers got no result: {reply["code"]}, retry {reply["retry"]}: {reply["detail"]}')
code == 200 or no_scene(f'{code} {reply}')
fates = [r.get('status') or r['code'] for r in reply['results']]
(holds if ['height' in r for r in reply['results']] == [True, False, True] else broken)(f'the results are {fates}')
PYTHON
