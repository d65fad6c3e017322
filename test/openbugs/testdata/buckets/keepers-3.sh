#!/bin/bash
# The doctor passes a bucket in which a merged index's part was cut short by a copy.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from ops import *
net = Founded(signers=1).start()
east, west = net.gateways
payment = re.search(r"id +(\w{64})", pay("ana", 1000).stdout)[1]
net.archived(319), net.dropped(255)
need(60, "a merged index", lambda: glob.glob(f"{east.bucket}/indexes/*/checked-*"))
net.change("--block-interval", "2s")
east.stop()
sizes = {p: os.path.getsize(p) for p in glob.glob(f"{east.bucket}/indexes/000000000000-*/index-*")}
say(sizes)
for part, size in {} if control() else sizes.items():
    os.truncate(part, size * 9 // 10)
east.start()
need(60, "the doctor", east.well)
time.sleep(10)
passed, whole = east.well(), all(os.path.getsize(p) == s for p, s in sizes.items())
replies = [east.get(p) for p in (f"/v1/transfers/{payment}/receipt", f"/v1/accounts/{key('ana')}/transfers", f"/v1/accounts/{key('treasury')}/transfers")]
passed and not whole and broken(f"the doctor exits with 0 with the part cut short; a receipt and two histories get {[(s, r.get('code')) for s, r in replies]}")
holds("the object was whole when the doctor passed")
PY
