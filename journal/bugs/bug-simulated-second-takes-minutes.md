# A slow simulated second passed for a stopped clock

- **How it showed:** the scene `mute-flood` ended with "simulated time has stopped", on a machine with ten runnable threads for each core.
- **Cause:** probably starvation. The stacks showed no goroutine that waited for a mutex or a real socket, and one that was about to run. The scene takes 130 s of processor time, most of it in six simulated seconds, and passed by itself. The watchdog wanted a whole simulated second in every two real minutes.
- **Fix:** it now wants 50 ms. A clock that has stopped gives none, and is caught as soon as before.
