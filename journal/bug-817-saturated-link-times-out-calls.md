# 817 and 818: On a saturated link, a few calls time out (open)

**Who found them.** A model, testing the core on real processes.

**How they show.** Of 50 readers of 1 MiB pages on 100 Mbit/s, 2 to 4 time out. Of 142,000 sends on such a link, 3 to 25 end as unknown.

**Cause.** Not found. A page takes about 4 s, and the readers that fail do so on their first or second. Retransmission timeouts were rare and short, and no link gave up.

**Tried.** A congestion window that tolerates no loss, in case late flows take a standing queue for their minimum round trip. In two runs each, 3 and 3 readers failed, and 0 and 14 sends were unknown.

**Lead.** Some pages take twice the usual time. A repetition that crosses its reply may cause a second copy.
