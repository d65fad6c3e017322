#!/bin/bash
# A changed byte in the footer of a Parquet file is taken for another release's writing, and mended with no alarm, warning or count.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
import glob
from net import *

net = Net("--signers 1 --producers 1 --gateways 2 --accounts 2000 --block-interval 50ms --base-interval 1s")
net.start()
east = net.gateways[0]
net.load(net.gateways, 100, 8)
need(120, "three segments", lambda: east.metric("archive_height") >= 191)
path = sorted(glob.glob(f"{east.bucket}/transfers/*/*.parquet"))[0]
sound = open(path, "rb").read()
footer = struct.unpack("<I", sound[-8:-4])[0]
at = 100 if control() else len(sound) - 8 - footer // 2
with open(path, "r+b") as f:
    f.seek(at)
    f.write(bytes([sound[at] ^ 0xFF]))
if not within(90, lambda: open(path, "rb").read() == sound):
    broken("the file was not mended")
time.sleep(2)
if east.last_words("archive_damaged"):
    holds("the file was mended, with the alarm")
broken(f"byte {at} of {len(sound)} was changed, and mended with no alarm; archive_found_damaged_total is {east.metric('archive_found_damaged_total')}")
PY
