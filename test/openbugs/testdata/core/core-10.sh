#!/bin/bash
# In calm, a payment that one gateway has confirmed is pending when it is sent to another, with no mark.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

import http.client as client

net = Net('--block-interval', '100ms')
net.start()
first, second = (client.HTTPConnection(g.ip, 7000, timeout=40) for g in net.gateways)
def post(connection, query, transfer, headers={}):
    connection.request('POST', '/v1/transfers' + query, json.dumps({'transfer': transfer}).encode(), headers)
    reply = connection.getresponse()
    return json.load(reply), reply.headers

paid, back, until = 0, [], time.time() + 400  # it is a race, so it takes many payments
while time.time() < until and len(back) < 3:
    transfer = net.transfer(1, 2, 1, paid)
    reply, headers = post(first, '?wait=confirmed', transfer)
    if not reply.get('height'):
        continue
    again, headers = post(second, '', transfer, {'Quillway-Seen': headers['Quillway-Seen']} if CONTROL else {})
    paid += 1
    if again.get('status') == 'pending' and not again.get('reason') and not headers.get('Quillway-Stale'):
        say('confirmed in block', reply['height'], 'and then', again)
        back.append(again)
if back:
    broken(f'{len(back)} of {paid} confirmed payments were then called pending, with no Quillway-Stale')
paid > 300 or no_scene(f'only {paid} payments')
holds(f'none of {paid} confirmed payments was then called pending')
PYTHON
