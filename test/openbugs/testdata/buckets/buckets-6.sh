#!/bin/bash
# A keeper that is rebuilt after a blank refuses, as "declared lost", receipts of later blocks which it holds whole.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from blank import *
net = passed()
east, west = net.gateways
t = net.new[0]
need(120, "the next power of two", lambda: east.metric("archive_height") > 2 ** t["height"].bit_length() + 256)
west.stop(), shutil.rmtree(west.data)
control() or shutil.rmtree(west.bucket)
west.start()
need(60, "west to be ready", lambda: well(west))
path = f"/v1/transfers/{t['id']}"
within(30, lambda: west.get(path + "/receipt")[0] == 200) and holds("west gives the receipt")
for p in path, path + "/receipt", f"/v1/blocks/{t['height']}/transfers", f"/v1/blocks/{t['height']}/settlement":
    say(p[-20:], "east", east.get(p)[0], "west", west.get(p)[0])
broken(f"1-{net.tip} are given up; west is ready: {west.ready()}, its doctor exits with {west.doctor().returncode}, and a receipt of block {t['height']} gets {west.get(path + '/receipt')}")
PY
