# A new network paid a ref again that a reconcile had named

- **Found by** a model that tested the clients and connectors, and wrote none of them.
- **How it showed:** After a restore, a reconcile, a refounding and `quillway_carry_over`, orders of 5010 had paid 10010.
- **Cause:** Such a ref is in `quillway_transfers` alone, as is one that is paid inside `WithStore`. Only orders were carried over, or made `Open` ask.
- **Fix:** Those refs make `Open` ask too. `quillway_carry_over` refuses until `quillway_list_as_orders` has given them orders, and a person has decided those: the tables do not say whether a transfer was confirmed. The store takes no transfer for a confirmed order, so `WithStore` cannot pay a carried ref either.
- **Test:** `TestARefWithNoOrderStaysPaidOnANewNetwork`.
- **Cost:** Two more statements by hand, where there are such refs.
