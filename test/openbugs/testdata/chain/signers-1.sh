#!/bin/bash
# On Bitcoin, with no fault. A client with no token asks the gateways in turn, as it would behind a proxy.
# CONTROL=1 sends the token back. Run `quillway devnet --base bitcoin` once beforehand, so that btcd is built.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
start_devnet --rule-version 3 --base bitcoin --base-interval 3s --block-interval 500ms --signers 4 --gateways 4
scene <<'PYTHON'
from net import *
gateways, taken, until = json.load(open(SCRATCH + '/net/devnet.json'))['gateways'], [], time.time() + 150
final = lambda: max(http(g + '/v1/status').get('final_height', 0) for g in gateways)
need(90, 'finality', final)
while time.time() < until and len(taken) < 3:
    block, token, said = final() + 1, {}, []
    while time.time() < until and [s for _, s in said[-4:]] != ['final'] * 4:
        for g in gateways:
            code, reply, headers = ask(f'{g}/v1/blocks/{block}', headers=token)
            if code != 200 or headers.get('Quillway-Stale'): continue
            if CONTROL: token = {'Quillway-Seen': headers['Quillway-Seen']}
            if said and said[-1][1] == 'final' and reply['status'] != 'final':
                taken.append(f'block {block}: {said[-1][0]} said final, and then {g} said {reply["status"]}'); say(taken[-1])
            said.append((g, reply['status']))
broken(taken[0]) if taken else holds('final was never taken back')
PYTHON
