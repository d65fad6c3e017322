#!/bin/bash
# Producers and one signer are slow, and all is well. Then a right signer stops: half the weight is still right.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--block-interval', '500ms', clocks=True)
for p in net.producers: p.set_clock(-3600)
net.start()
g = net.gateways[0]
age = lambda: time.time() - http(g.url + '/v1/blocks?limit=1&allow_stale=true')['blocks'][0]['time_ms'] / 1000
time.sleep(15)
net.signers[1].set_clock(-3600)
time.sleep(15)
age() < 10 or no_scene('dates are old before the stop')
if not CONTROL: net.signers[0].stop()
for _ in range(6):
    time.sleep(10); say('height', g.height(), 'age %.0f' % age())
sent = net.run('send', 'dev:2', '1', '--from', 'dev:1', '--timeout', '20s')
say(sent.stdout); net.show()
if age() > 30 and sent.returncode:
    broken(f'50% runs with right clocks; the newest date is {age():.0f} s old, and send exits with {sent.returncode}')
sent.returncode and no_scene('send fails for another reason')
holds('dates are right, and the wallet pays')
PYTHON
