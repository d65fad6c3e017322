# Where the HTTP/2 server and the Bitcoin wallet departed from their standards

| What the code did | Now |
|---|---|
| It stopped with one GOAWAY, so Node's client lost the requests that were on their way. | It warns first, and leaves after a ping's echo, or 500 ms. |
| 130 cookies were too many fields, and 413 blamed the body. | Cookies count as one field. Long headers get 431, with the same code. |
| It took a padded value, two different lengths, a first frame that was not SETTINGS, and a setting that overflowed a stream's window. | Each is an error, as RFC 9113 says. |
| It reset `te: Trailers` and CONNECT. | Both are answered. |
| A transaction that replaced a stuck chain could have a lower rate than that chain's first. | One function prices both kinds of replacement. |
| It took every witness for 28 virtual bytes, though a short signature has 27. | The old transaction's rate goes by its true size. |

Bitcoin Core itself was not run.

**Tests.** `h2/rfc_test.go`, `TestHeadersThatAreTooLongAreNotBlamedOnTheBody` and `TestAReplacementPaysAHigherRate…`. The test of a longer anchor demanded rates of exactly 101 and 102. It now allows 0.4 more for each step, which a short signature causes by chance.
