#!/bin/bash
# The base role is down for all. Later one of two listed gateways stops, having said that it has read no further.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--rule-version', '3', '--base-interval', '5s', '--block-interval', '500ms')
net.start(); a, b = net.gateways
need(40, 'an anchor', lambda: a.state().get('anchored_height'))
net.base.kill(); time.sleep(9)
if not CONTROL: b.stop()
time.sleep(5)
paid = net.pay(a, 1); paid.get('height') or no_scene('no payment')
time.sleep(3)
refused = []
for name, path, body in (('look-up', f'/v1/transfers/{paid["id"]}', None), ('receipt', f'/v1/transfers/{paid["id"]}/receipt', None), ('status', '/v1/status', None),
        ('history', f'/v1/accounts/{account(1).hex()}/transfers', None), ('sending again', '/v1/transfers', {'transfer': net.transfer(1, 999, 1, 0)})):
    if ask(a.url + path, body)[0] != 200: refused.append(name)
for command in (('receipt', paid['id']), ('history', 'dev:1'), ('balance', 'dev:1'), *2 * [('send', '--from', 'dev:5', 'dev:2', '1', '--ref', 'r')]):
    r = net.run(*command, '--timeout', '6s'); say(command[0], r.returncode, r.stdout[:300])
say('/readyz', ask(a.url + '/readyz')[0], 'doctor', a.doctor().returncode)
if files := net.approve('--remove-gateway', b.name):
    r = net.run('settings', 'submit', '--force', '--timeout', '20s', *files); say('unlisting', r.returncode, r.stdout)
    time.sleep(3); say('look-up', ask(f'{a.url}/v1/transfers/{paid["id"]}')[0])
if refused: broken('blocks flow, but the only running gateway refuses: ' + ', '.join(refused))
holds('a payment made during the outage can be looked up')
PYTHON
