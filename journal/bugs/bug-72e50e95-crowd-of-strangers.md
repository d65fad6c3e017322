# Each stranger could draw as many short replies as a member

- **Found by** a model that read the code, and wrote none of it.
- **How it showed:** 128 strangers drew 4,096 signed answers from one signer at once, on the lane that goes ahead of blocks. [Members had cost hand-offs so](bug-blocks-liars-who-fetch.md#short-answers-did-the-same-harm). We did not play that harm with strangers.
- **Cause:** The bound was for each peer, and keys cost nothing.
- **Fix:** Each stranger has a sixteenth of an allowance, and all share sixteen more. So 256 draw an eighth of what they did. One shared allowance alone would let a crowd silence a node that is starting.
- **Test:** `TestACrowdOfStrangersDrawsFewRepliesAndEachIsStillAnswered`.
- **Cost:** In such a crowd, an unlisted gateway is sure of only 7 answers a second from each signer, so its reads can wait longer.
