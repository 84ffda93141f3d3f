# The full night under machine faults

## Question, written before the run

No night has reached "yes" at 1%. [The last try](wide-night.md) had the night's width at a sixth of its length, and one partition ruled its "yes" out. With all 300 trials of 200 million writes at once, and nine
faults of machines: is the campaign sealed, does every planned round count once, are 99.5% of them conclusive, and is the answer "yes"? How long does it take, and how many core-hours?

A 32-core machine holds the disk of twelve such trials, and cannot lose a machine or its power. The smallest cluster that answers this runs all trials at once. Its machines' disks hold two trials each.
