#!/usr/bin/env bash
# With no ref in the list, a new url is still given to deposits that were made before it.
source "$(dirname "$0")/../lib.sh"
source "$here/net.sh"
source "$here/hooks.sh"

start_shop
list "$address,,$hooks/first" --create || holds "a url with no ref is refused"
start_notify
control || stop notify
pay "$address" 250
control && within 30 told 250
sleep 62 # the guide's rest
list "$address,,$hooks/second" || holds "the change was refused"
control || start_notify
within 30 told 250 || no_scene "the deposit was not told"
told 250 '.path == "/second"' && broken "250 was paid while the address was the first shop's, whose endpoint is up, and the webhooks say: $(seen)"
holds "$(seen)"
