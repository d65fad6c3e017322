#!/bin/bash
# Disks copied while a gateway's replacement waited for its notice do not wait for that gateway, though it was never unlisted.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--base-interval', '10m', '--block-interval', '500ms')
net.start()
new, kept = net.add('gateway'), net.gateways[1]
new.start()
need(60, 'the new gateway', new.active)
rest = [n for n in net.nodes if n != kept]


def take_images():
    for step in Node.pause, Node.image, Node.resume:
        for node in rest:
            step(node)


files = net.approve('--remove-gateway', kept.name, '--add-gateway', 'new=' + new.descriptor) or no_scene('no proposal')
waited = net.run('settings', 'submit', '--timeout', '15s', *files)  # it would take 70 minutes
say(waited.stdout)
if waited.returncode == 0:
    no_scene('the change did not wait')
take_images()
net.change()  # operators withdraw it, as the guide says
time.sleep(3)
if CONTROL:
    take_images()
if kept.key not in net.run('settings', 'show').stdout:
    no_scene('the gateway is not listed')
paid = net.pay(kept, sender=1, receiver=2, amount=500)
if paid.get('status') != 'confirmed':
    no_scene(f'no payment: {paid}')
say('confirmed in block', paid['height'], '; a power cut; the rest come back on their images, and that gateway is slow to start')
for node in net.nodes:
    node.kill()
for node in rest:
    node.roll_back()
    node.start()
other = {}
within(35, lambda: other.update(net.pay(net.gateways[0], sender=1, receiver=3, amount=700, seconds=3)) or other.get('status') == 'confirmed')
net.show()
if other.get('status') == 'confirmed':
    listed = kept.key in net.run('settings', 'show').stdout
    broken(f'nonce 0 was confirmed twice, as {paid["id"][:8]} and {other["id"][:8]}, though a gateway that was never unlisted has the first (listed even now: {listed})')
holds('the cold start waits for the listed gateway')
PYTHON
