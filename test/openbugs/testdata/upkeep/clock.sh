# Sourced after net.sh. clock.c is that of the known bugs' rules/, and gives one unchanged process a wall clock of its own.

# misdate_base: the base role restarts with its clock a day ahead, and NTP puts it right 5 s later. The control only restarts it.
misdate_base() {
  echo "LINUX_2.6 { global: *; };" >vdso.map && cc -O2 -shared -fPIC -o clock.so "$here/clock.c" &&
    cc -O2 -shared -fPIC -nostdlib -fno-stack-protector -DVDSO -Wl,--version-script=vdso.map,-z,noseparate-code -o vdso.so "$here/clock.c" || no_scene "clock.c does not build"
  head -c 16 /dev/zero >base.clock
  control || set_base_clock 86400
  stop base
  LD_PRELOAD=$work/clock.so CLOCK_CODE=$work/vdso.so CLOCK_FILE=$work/base.clock "$q" base --config base/config.toml >>base.log 2>&1 &
  pid[base]=$!
  sleep 5
  set_base_clock 0
}
set_base_clock() { python3 -c 'import struct,sys; open("base.clock","r+b").write(struct.pack("<q", int(sys.argv[1])))' "$1"; }
