# An explorer in a background tab kept a healthy title through an outage

**Found by** a tester of the clients, in Chromium.

**How it showed.** After 40 s of an outage, the title of a tab in the background was still "Live". Brought to the front, it stayed green for 5 s more.

**Cause.** A hidden tab read nothing. When it read again, it took the tip for one that had just come.

**Fix.** A hidden tab closes its stream of events, but goes on reading. After a gap of 10 s between readings, the page goes by the last block's own time, as it does when it is opened.

**Test.** `TestATabInTheBackgroundSaysInItsTitleThatThereIsAnOutage` and `TestAPageThatHasSleptGoesByTheLastBlocksTime`.

**Cost.** A hidden tab makes a few requests a second, until the browser slows it.
