# After a flood, a producer could starve a gateway for ten minutes

**Found by** the drill `overload`, on a very busy machine. The drill was then split in two, which a model that read the tests' history pointed out.

**How it showed.** In a flood, a gateway complained of every honest producer. A hostile one then starved it, and still led after 210 s.

**Cause.** Signers forgave such a gateway after a minute's silence, or ten minutes of complaints. A starved gateway is never silent, so the victim got the longer wait.

**Fix.** Its word alone counts again a minute after it last accused any one of the standing producers. An overload of the whole network is still judged over ten minutes, since a lap may then take more than one.

We did not forgive it at its first pause of 8 s, since a liar could then pass the job round five times a minute.

**Tests.** `TestAGatewayIsHeededAgainAfterAMinuteOfSilenceOrOfComplaints` and `TestAGatewayThatNeverStopsComplainingCostsOneLapInAMinuteAtMost`, in internal/tenure. The drill `overload` again plays its attacks after its floods, on one network.

**Cost.** A gateway that is overloaded for good costs a lap of hand-offs in each minute, and not in ten. A liar could already have that, by pausing.

**What is left.** The minute itself, in which nobody can tell that gateway from a liar.
