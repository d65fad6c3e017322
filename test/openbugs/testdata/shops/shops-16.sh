#!/usr/bin/env bash
# An order that is drafted again after its submit timed out is paid twice, with no warning.
source "$(dirname "$0")/../lib.sh"
source "$here/scene.sh"
scene --base-interval 20s
people ana
for n in 1 2; do
  control && [ -e signed1 ] && cp signed1 signed2 ||
    { q send ana 10USD --from firm --memo "invoice 77" --order order$n >draft$n 2>&1 && echo yes | q order sign order$n --out signed$n >/dev/null; }
  grep -qsi 'warning\|already\|equal' draft2 && holds "the second draft warns"
  q order submit signed$n --wait final --timeout 5s 2>&1 | tail -n 1
done
(($(cents ana) == 1000)) || broken "Ana has $(cents ana) for one invoice of 1000"
holds "Ana was paid once"
