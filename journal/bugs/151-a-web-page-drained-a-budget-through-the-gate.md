# 151. A web page drained a budget through the gate

**How it showed.** A public page made Chromium prefetch or prerender the gate's URL, or redirected to it, and
the budget was debited.

**The cause.** The gate took `Sec-Fetch-Site: none` for an address that the user had typed. Browsers also send
it on a page's behalf.

**The mend.** Every request from a browser needs a proxy's header, whatever site it names.

**The test.** `web.TestAWebPageCannotChargeThroughTheGate`.

**The cost.** The gate can no longer be tried from a browser's address bar. `curl` works as before.

**The attack.** Somebody who did not write the mend had Chromium load a page with manifests, icons, media, pings, reports, beacons,
forms, WebSockets, redirects, a proxy's headers and posts to the RESP ports. The budget was untouched. No other browser was tried.

**Who found it.** The review of the whole store at 617bf51, which these mends began with.
