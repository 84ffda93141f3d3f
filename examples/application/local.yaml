# The local configuration of both example applications. See docs/applications.md.
applications:
  python-payments:  # PostgreSQL; needs Debian's python3-psycopg2
    command: [/usr/bin/python3, payments.py]
    setup:
      - CREATE TABLE IF NOT EXISTS payments (attempt TEXT, client_id INT, sequence BIGINT)
    read: SELECT client_id, sequence FROM payments WHERE attempt = '${attempt}'
  perl-payments:  # MySQL and MariaDB; needs Debian's libdbd-mariadb-perl
    command: [/usr/bin/perl, payments.pl]
    setup:
      - >-
        CREATE TABLE IF NOT EXISTS payments
        (id BIGINT AUTO_INCREMENT PRIMARY KEY, attempt VARCHAR(64), client_id INT, sequence BIGINT)
    read: SELECT client_id, sequence FROM payments WHERE attempt = '${attempt}'
