#!/bin/bash
# A signer that has fetched all history again keeps its old record of what it released. So with no keepers, new disks, one at a time, lose those blocks.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
import glob
from net import *

net = Net("--signers 2 --producers 1 --gateways 2 --accounts 2000 --block-interval 50ms --base-interval 1s --history-window 1MB")
net.start()
east, west = net.gateways
net.load(net.gateways, 100, 10)
need(150, "the first blocks to be only in the buckets", lambda: all(n.metric("chain_first_body_height") > 128 for n in net.members))
payment = (transfers_in(west, 64, 127) or no_scene("the load began too late"))[0]["id"]

def restart(node, retention):
    node.stop()
    node.set("retention", retention)
    node.start()
    need(60, f"the doctor of {node.name}", lambda: node.ready() and node.doctor().returncode == 0)

# The network does away with its buckets. First the signers fetch all history.
for signer in net.signers:
    restart(signer, "'all'")
    need(60, "all history", lambda: signer.metric("chain_first_body_height") == 1)
net.change_settings("--keepers", "none")
for gateway in net.gateways:
    gateway.stop()
    gateway.keep_no_history()
    shutil.rmtree(gateway.bucket)
    gateway.start()
    need(60, "a gateway", gateway.ready)
if not control():  # with no keepers, signers keep every block by default
    for signer in net.signers:
        restart(signer, None)
say("the signers keep blocks from", [s.metric("chain_first_body_height") for s in net.signers], "and have", glob.glob(f"{net.dir}/*/data/chain/released.*"))

for signer in net.signers:
    if not (replace_disk(signer) or within(40, lambda: signer.doctor().returncode == 0, 1)):
        holds(f"the doctor warns: {signer.doctor().stdout}")
    say(signer.name, "has a new disk, its doctor exits with 0, and it keeps blocks from", signer.metric("chain_first_body_height"))
status, reply = begin_archive(east, payment)
if status == 200:
    holds("the payment survived")
broken(f"with no keepers every signer had every block, and after new disks, one at a time, payment {payment[:8]} is gone: {reply.get('detail')}")
PY
