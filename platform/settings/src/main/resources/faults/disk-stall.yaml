# The primary's fsync hangs while it still answers probes.
- {name: fault, action: disk-stall, target: primary}
- {name: hold, action: wait, duration: "${past_fallback}"}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
