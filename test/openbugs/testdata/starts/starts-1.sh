#!/bin/bash
# The approvals of a proposal that was given up outlive the next change of the settings, if that is another proposal's notice.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--base-interval', '2s', '--block-interval', '500ms', producers=1)
net.start()
x, y = net.add('gateway'), net.add('gateway')
mistake = '--add-gateway', 'x=' + x.descriptor, '--min-fee', '5000'
old = net.approve(*mistake)  # never submitted
better = net.approve('--min-fee', '5', *([] if CONTROL else ['--add-gateway', 'x=' + x.descriptor, '--add-gateway', 'y=' + y.descriptor]))
x.start(), y.start()
need(60, 'the new gateways', lambda: x.active() and y.active())
notices = not CONTROL and '--notice-only' in net.run('signers', 'submit', '--help').stdout
done = net.run('signers', 'submit', *['--notice-only'] * notices, *better)
say(done.stdout)
if done.returncode:
    no_scene(done.stdout)
say('the old file:', net.run('signers', 'submit', *old).stdout)
net.run('signers', 'propose', '--out', 'again.json', *mistake)  # needs no key, and nobody approves it
again = net.run('signers', 'submit', '--timeout', '60s', 'again.json', *old[1:])
say('the old approvals:', again.stdout)
if again.returncode == 0:
    say('the proposal that was meant:', net.run('signers', 'submit', *better).stdout)
    broken('approvals of epoch 0 set the fee to 5000 after another proposal had begun epoch 1')
holds('the old approvals are void')
PYTHON
