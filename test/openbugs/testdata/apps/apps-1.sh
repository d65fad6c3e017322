#!/bin/bash
# A wallet whose kept final block lies in a hole with no heads can never again prove a new payment final.
. "$(dirname "$0")/../lib.sh"
. "$here/scene.sh"
scene <<'PY'
from blank import *
from wallet import *
net = passed(lambda net: control() or final(net, net.gateways, "shop", 1990) or no_scene("nothing became final"))
final(net, net.gateways, "newcomer", 1991) or no_scene("a new wallet gets no final either")
final(net, net.gateways, "shop", 1992) and holds("the new payment is final")
broken(f"1-{net.tip} are given up; a payment near block {net.gateways[0].height()} is final for a new wallet, and never for one that proved a payment final before")
PY
