#!/bin/bash
# At a gateway with no history, a wait by id gives up after three blocks, and names a hole that is lost.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

import threading

net = Net('--block-interval', '100ms', '--base-interval', '1s', '--keepers', '2', gateways=3)
keeper, own = net.gateways[0], net.gateways[2]
if not CONTROL:  # as `init gateway --history none` writes it
    sh(f"sed -i -E '/^(\\[archive\\]|(bucket|create|window) = )/d' {own.config}")
    own.configure("retention = 'recent'")
net.start()
need(150, 'final blocks', lambda: own.state().get('final_height', 0) > 150)
own.kill()  # a new disk spares the wait until it drops old blocks
own.wipe('data')
own.start()
need(90, 'the gateway', lambda: ask(own.url + '/readyz')[0] == 200)
time.sleep(5)

transfer, id = sign(net, 1, 2, 500, 0)  # a shop has the id, and its customer sends the payment 10 s later
threading.Timer(10, lambda: ask(keeper.url + '/v1/transfers', {'transfer': transfer})).start()
began = time.time()
code, reply, _ = ask(f'{own.url}/v1/transfers/{id}?wait=confirmed&timeout=60s', timeout=70)
took = time.time() - began
need(40, 'the payment', lambda: http(f'{keeper.url}/v1/transfers/{id}').get('height'))
if code == 200 and reply.get('height'):
    holds(f'the wait found the payment after {took:.0f} s')
broken(f'with every node well, a wait of 60 s ended after {took:.1f} s with {code} {reply.get("code")}, hole {reply.get("hole")}: {reply.get("detail")}')
PYTHON
