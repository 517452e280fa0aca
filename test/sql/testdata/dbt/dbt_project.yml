name: freight
profile: freight
flags:
  send_anonymous_usage_stats: false
