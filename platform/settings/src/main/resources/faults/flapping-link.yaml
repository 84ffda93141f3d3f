# The primary's links to its peers fail twice for less than the detection timeout, then until the promotion.
- &flap
  - {action: link-stall, target: current-primary, peers: peers}
  - {action: wait, duration: "${detection:0.5}"}
  - {action: heal}
  - {action: wait, duration: "${detection:0.3}"}
- *flap
- {name: fault, action: link-stall, target: current-primary, peers: peers}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
