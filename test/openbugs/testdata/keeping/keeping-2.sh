#!/usr/bin/env bash
# On a machine whose clock is five minutes fast, a deposit that is made long after notify add has returned is told as the earlier holder's.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"
source "$here/hooks.sh"

start_shop
# clock.c is that of the known bugs' rules/, and gives an unchanged process a wall clock of its own.
echo "LINUX_2.6 { global: *; };" >vdso.map && cc -O2 -shared -fPIC -o clock.so "$here/clock.c" &&
  cc -O2 -shared -fPIC -nostdlib -fno-stack-protector -DVDSO -Wl,--version-script=vdso.map,-z,noseparate-code -o vdso.so "$here/clock.c" || no_scene "clock.c does not build"
head -c 16 /dev/zero >shop.clock
printf '#!/bin/sh\nLD_PRELOAD=%s CLOCK_CODE=%s CLOCK_FILE=%s exec %s "$@"\n' "$work/clock.so" "$work/vdso.so" "$work/shop.clock" "$q" >at-the-shop && chmod +x at-the-shop

q=./at-the-shop list "$address,ana,$hooks/first" --create
q=./at-the-shop start_notify
pay "$address" 250
within 30 told 250 || no_scene "ana's deposit was not told"
control || python3 -c 'import struct; open("shop.clock","r+b").write(struct.pack("<q", 300))'
sleep 5
q=./at-the-shop list "$address,bo,$hooks/second" || holds "the change was refused"
sleep 62 # the guide's rest
pay "$address" 17
within 30 told 17 '.data.ref == "bo"' && holds "$(seen)"
runs notify || told 17 || holds "notify refuses this clock: $(tail -n 1 notify.log)"
broken "bo paid 17 a minute after add had returned, the notifier ran throughout, and the webhooks say: $(seen) Warnings in its log: $(grep -cE 'WARN|ERROR' notify.log)"
