# A script that acts as MHA does. On Debian 12, install python3-pymysql and python3-cryptography.
failover_tools:
  mha:
    monitor: [/usr/bin/python3, failover.py, monitor]
    start: [/usr/bin/python3, failover.py, fence]
