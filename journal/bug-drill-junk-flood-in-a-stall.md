# `junk-flood` failed whenever a block was late

**How it showed.** On starved cores the drill failed once, because a batch of its flood was refused whole. A pause of half the weight for 1.6 s during the flood brought the same failure.

**Cause.** The drill was wrong. Since 387deac an outbox refuses a flood once a block is an interval late, and then refuses a batch by its first transfer, [as the API says](../docs/api.md).
The drill dated from when only full blocks could do that.

**Fix.** A batch that is refused whole goes again, but only if the outbox's count of refusals has risen. Every transfer must still get an answer of its own. With the same pause, the flood now ends well.

**Cost.** In a stall, a batch that the door refuses could pass for one that the outbox refused.
