#!/bin/bash
# A sole producer whose clock is set back stops the dates: every block takes a hand-off, and after 30 s no wallet can pay.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *

net = Net(producers=1, clocks=True)
net.start()
gateway = net.gateways[0]
lag = lambda: time.time() - gateway.state().get('time_ms', time.time() * 1000) / 1000
pay = lambda: net.run('send', 'dev:2', '5', '--from', 'dev:1', '--timeout', '15s')
if (paid := pay()).returncode:
    no_scene('no payment in calm: ' + paid.stdout)
net.producers[0].set_clock(0 if CONTROL else -3600)
time.sleep(40)
height = gateway.height()
for _ in range(2):
    if (paid := pay()).returncode == 0:
        holds('the wallet pays, and the newest block is dated %.0f s ago' % lag())
    say('send exits with %d: %s' % (paid.returncode, paid.stdout.strip().splitlines()[-1][-170:]))
broken('`quillway send` could pay nothing while %d blocks came; the newest is dated %.0f s ago, and %d turns have failed' %
       (gateway.height() - height, lag(), len(http(gateway.url + '/v1/hand-offs').get('hand_offs', []))))
PYTHON
