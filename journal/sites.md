# Sites

## Problem

Semi-sync with one acknowledging replica passes every fault on a flat network. With a replica beside the primary and one far away, the near one confirms every write first, and
losing that site loses what was under way. No trial could show that, or what the alternative costs in latency.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the latency acts | Real machines per site; the link emulation | The emulation. It already has a fixed latency per link, in the proxies, the namespaces' relay and the workers |
| Bytes under way at a power cut | Deliver them, as a fiber would; drop them | Dropped. Delivering them would model a site whose uplink outlives it, and hide the lag that distance causes. SIGKILL still delivers them |
| A fault's target over several rounds | `site:NAME` alone | Also `primary-site`, because the primary moves |
| Workers in a failed site | Kill them; spare them | Spared. A dead worker's last acks are uncovered, which would widen the bounds of every round. They do share the site's partitions |
| A site that holds the majority | Require a failover; accept a recovery | A recovery. Refusing to promote is then correct |
| Unlisted processes | Refuse; a default site; no site | No site, except that every database node needs one. A consensus store then acts as a witness, and the shortest layout is valid for every failover tool |

## What real trials changed

- A partition of a site with one etcd member was `fault_missed`, because the nodes across it talked to another member. A link to a store's member now needs a connection only if the step cuts
  its client off from all members. Each target still needs affected traffic.
- The first `site-power-cut` always restarted the site after the promotion. Under three Sentinels, the old primary then took writes again in 2 of 3 rounds, which mixes two faults. The site now returns early only if acks need a replica, and then without its primary if it has another node.
- The report called the cause of the loss unknown, and now names `lost_site`.

Sites are part of the digest under which trials are pooled, but not of a profile's fingerprint. A loss under one layout therefore withholds a yes from another layout of the same servers.
