# Memory that does not grow with separate ranges

## Problem

A calibration that loses 10% of 50 million writes has 4.5 million separate ranges. Version 0.1.0 exhausted the
controller's 512 MiB heap on it. Reading the code showed five causes: 16 bytes per range in every set, an object per
run in the ledger replay, whole files in byte arrays, every range in `result.json`, and (per client, not per range)
a 4 KiB page in the final read.

## Options

| Representation | Size, by calculation | Decision |
|---|---|---|
| Pairs of longs | Up to 64 bits per write | The cause |
| RoaringBitmap | About 1 bit per write for a busy client, but 16 bits per member for a sparse one, and a container per 65,536 numbers of an unbroken range | Not built. It cannot hold the 63-bit ranges that the file format allows, and 100,000 small sets pay for several objects each |
| Gap and range lengths in Elias gamma code | At most 1.5 bits per write; an unbroken range needs no array | Chosen |

Every consumer merges sets in order, so the loss of random access costs little. Additions out of order, as from
several `planted.csv` files, go to nested pending sets that merge like a binary counter.

`result.json` lists up to 50,000 ranges, about 6 MB. A lower cap would shorten the results of ordinary calibrations.

## Results

One run each, on a shared 32-core machine with a load average of up to 77, so the times are upper limits. Both ran
with the threaded controller. Memory is the peak resident size; the `trial` command had `-Xmx128m` and `-Xmx384m`.

```sh
./lossmeter trial --output many --set database.calibration_loss=10% --set load.clients=400 --set load.workers=3 \
  --set load.rate=500000 --set load.clients_per_connection=50 --set load.payload_bytes=0 \
  --set load.writes=50000000 --set fault.at=90s
./lossmeter trial --output clients --set conditions.timeout_share=50% --set load.clients=100000 --set load.workers=4 \
  --set load.rate=250000 --set load.clients_per_connection=50 --set load.payload_bytes=0 \
  --set load.writes=16000000 --set fault.at=50s
```

| | `many` | `clients` |
|---|---|---|
| Lost | 5,012,157 in 4,511,653 ranges | 0, with 1,083,373 outcome ranges |
| Controller, agent, coordinator | 136, 196, 255 MiB | 470, 223, 468 MiB |
| `result.json` | 6.6 MB | 47.6 MB |
| `analyze`, `verify`, `writes` with `-Xmx128m` | 22, 22, 27 s; 110 to 114 MiB | |

Of 5,013,204 planted writes 5,012,157 were acknowledged, and those are exactly the lost ones:

```python
# After: ./lossmeter writes many > lost.csv
import glob,csv,collections
acks=collections.defaultdict(list)
for r in csv.DictReader(open('many/recording/outcomes.csv')):
    if r['outcome']=='acknowledged': acks[int(r['client_id'])].append(range(int(r['first_sequence']),int(r['last_sequence'])+1))
planted={(int(v[:8],16),int(v[8:24],16)) for f in glob.glob('many/logs/*/planted.csv') for k,v in csv.reader(open(f)) if v!='value_hex'}
expected={(c,s) for c,s in planted if any(s in r for r in acks[c])}
lost={(int(r[0]),int(r[1])) for r in csv.reader(open('lost.csv')) if r[0]!='client_id'}
print(len(planted),len(expected),len(lost),expected==lost)
```

The second run showed what remains: memory and `result.json` grow with the clients. The replay held each client's
sets twice in that run, and now shares them. `clients` keeps its documented entry for every client.
