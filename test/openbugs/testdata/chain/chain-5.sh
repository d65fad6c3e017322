#!/bin/bash
# If all clocks are ahead at a change of signers, and the base role is down, does verify take a receipt that became final only after its signers retired?
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--rule-version', '3', '--base-interval', '5s', '--block-interval', '500ms', signers=5, clocks=True)
net.start(); g = net.gateways[0]
if not CONTROL:
    for n in net.signers + net.producers: n.set_clock(3600)
    time.sleep(10)
paid = net.pay(g, 1, seconds=90, wait='anchored')
json.dump(http(f'{g.url}/v1/transfers/{paid["id"]}/receipt'), open(net.dir + '/r', 'w'))
net.base.kill(); net.change('--remove', 'signer-4'); net.base.start()
status = http(f'{g.url}/v1/transfers/{paid["id"]}?allow_stale=true').get('status')
status == 'anchored' or no_scene(f'at the switch it is {status}')
h = g.height(); need(150, 'finality', lambda: g.state().get('final_height', 0) >= h)
net.run('signers', 'export', '--out', 'list')
out = net.run('verify', 'r', '--signers', 'list', '--base', net.base_url); say(out.stdout)
holds('it is refused') if out.returncode else broken('verify takes a receipt that was not final before its signers retired')
PYTHON
