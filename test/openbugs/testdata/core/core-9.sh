#!/bin/bash
# A gateway that has lost its base node keeps its streams, which never tell that a payment is final.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

import threading

net = Net('--base-interval', '2s', '--block-interval', '500ms')
net.start()
own, other = net.gateways
heard = {'final': 0, 'block': 0, 'ended': False}
def follow():
    try:
        for line in urllib.request.urlopen(f'{own.url}/v1/events?account={account(999).hex()}', timeout=60):
            if line.startswith(b'event: '):
                event = line[7:].strip().decode()
            elif line.startswith(b'data: ') and event in heard:
                heard[event] = json.loads(line[6:])['height']
    finally:
        heard['ended'] = True
threading.Thread(target=follow, daemon=True).start()
need(20, 'the stream', lambda: heard['block'])
if not CONTROL:
    net.cut([own], [net.base])
paid = net.pay(other, sender=1)
paid.get('height') or no_scene(f'no payment: {paid}')
need(90, 'the payment to be final', lambda: http(f'{other.url}/v1/transfers/{paid["id"]}').get('status') == 'final')
if within(40, lambda: heard['ended'] or heard['final'] >= paid['height']):
    holds('the stream ended, so its client goes elsewhere' if heard['ended'] else 'the stream said final')
broken(f'40 s after block {paid["height"]} was final, the stream is at block {heard["block"]} and has not said so; '
       f'/readyz is {ask(own.url + "/readyz")[0]}')
PYTHON
