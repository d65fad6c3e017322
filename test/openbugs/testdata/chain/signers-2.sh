#!/bin/bash
# Only the base role's clock is wrong: it is an hour behind. Does verify take a receipt that was buried only after its signers
# had retired? Such a receipt is just what retired keys can make. CONTROL=1 leaves the clock right.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene <<'PYTHON'
from net import *
net = Net('--rule-version', '3', '--base-interval', '3s', '--block-interval', '500ms', '--any-simulator=false', signers=5, clocks=True)
net.start(); g = net.gateways[0]
need(30, 'an anchor', lambda: g.state().get('anchored_height'))
if not CONTROL: net.base.set_clock(-3600)
time.sleep(10)
paid = net.pay(g, 1, seconds=90, wait='anchored')
json.dump(http(f'{g.url}/v1/transfers/{paid["id"]}/receipt'), open(net.dir + '/r', 'w'))
r = net.run('signers', 'submit', '--timeout', '12s', *(net.approve('--remove', 'signer-4') or no_scene('no proposal')))
if r.returncode: holds('the change waits') if not CONTROL and 'no gateway has shown' in r.stdout else no_scene(r.stdout)
say(r.stdout); retired = time.time()
status = http(f'{g.url}/v1/transfers/{paid["id"]}').get('status')
status == 'anchored' or no_scene(f'at the switch it is {status}')
h = g.height(); need(150, 'finality', lambda: g.state().get('final_height', 0) >= h)
time.sleep(20)  # the guide has the old keys guarded for six more base intervals
tip = bytes.fromhex(http(net.base_url + '/v1/blocks/' + http(net.base_url + '/v1/tip')['hash']))
say('%.0f s after the change, new base blocks are dated %+.0f s from it' % (time.time() - retired, struct.unpack('<I', tip[68:72])[0] - retired))
say('alarms', http(g.url + '/v1/status').get('alarms'), 'doctors', [n.doctor().returncode for n in (net.signers[0], g)])
net.run('signers', 'export', '--out', 'list')
out = net.run('verify', 'r', '--signers', 'list', '--base', net.base_url); say(out.stdout)
holds('it is refused') if out.returncode else broken('verify takes a receipt that was not final before its signers retired')
PYTHON
