# The orders example refused a repeated cancellation, and read every past offer

**Found by** an independent model tester who followed the examples. A redelivered cancellation got 409, and `listOffers` failed for good after a courier's 16,000th offer.

**Causes.** Only `state` recorded a cancellation, and the refund or a declined charge overwrote it. The list read each of the courier's offers with its order.

**Fixes.** An order has `isCancelled`. An offer has `isOpen`, which the index includes and `acceptOffer` clears. Deleting the offers was rejected: `acceptOffer`'s access rule reads them, so the second courier would get `access_denied` in place of `taken`. `isOpen` defaults to false, so that offers from before the field are not listed again.

**Cost.** An acceptance writes the order's offers.

**Tests.** The last two of `examples/orders/app.test.ts`.
