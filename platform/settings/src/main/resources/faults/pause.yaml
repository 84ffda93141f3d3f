# The primary resumes after the promotion, with requests still in its sockets.
- {name: fault, action: signal, signal: stop, target: primary}
- {name: hold, action: wait, duration: "${past_fallback}"}
- {name: promotion, action: wait, until: promotion}
- {name: resume, action: signal, signal: cont, target: primary}
