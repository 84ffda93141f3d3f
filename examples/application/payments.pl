# An application for load.application: one MySQL or MariaDB connection and process per client.
use strict;
use warnings;
use DBI;
use IO::Handle;
use Time::HiRes qw(time);

my @addresses = split /,/, $ENV{LOSSMETER_ADDRESSES};
my $password = do { local (@ARGV, $/) = $ENV{LOSSMETER_PASSWORD_FILE}; <> };
# Each answer must reach lossmeter within load.timeout. A write may wait for a connection for a
# quarter of it, and for its reply for another.
my $timeout_seconds = $ENV{LOSSMETER_TIMEOUT_MILLIS} / 1000 / 4;
my $driver_timeout = int($timeout_seconds) || 1;
# The application's own list of acks, to compare with `lossmeter writes`.
open my $ack_list, '>>', @ARGV ? "$ARGV[0]/$ENV{LOSSMETER_ATTEMPT}.acks" : '/dev/null' or die $!;
$_->autoflush for $ack_list, *STDOUT;

# Returns a connection if the server at $address is the primary.
sub connect_primary {
    my ($address) = @_;
    my ($host, $port) = $address =~ /(.*):(\d+)/;
    my $connection = DBI->connect(
        "DBI:MariaDB:database=$ENV{LOSSMETER_DATABASE};host=$host;port=$port;"
          . "mariadb_connect_timeout=$driver_timeout;mariadb_read_timeout=$driver_timeout",
        $ENV{LOSSMETER_USER}, $password, { PrintError => 0 }) or return;
    return ($connection->selectrow_array('SELECT @@read_only') // 1) =~ /^(0|OFF)$/ ? $connection : undef;
}

sub run_client {
    my ($writes) = @_;
    my $connection;
    while (my $line = <$writes>) {
        my ($client_id, $sequence, $deadline) = split ' ', $line;
        for (1 .. @addresses) {
            last if $connection || time > $deadline;
            $connection = connect_primary($addresses[0]) or push @addresses, shift @addresses;
        }
        if (!$connection || time > $deadline) {
            print "rejected $client_id $sequence\n";    # It was never sent, so it cannot be stored.
        } elsif ($connection->do('INSERT INTO payments (attempt, client_id, sequence) VALUES (?, ?, ?)',
                undef, $ENV{LOSSMETER_ATTEMPT}, $client_id, $sequence)) {
            print $ack_list "$client_id $sequence\n";
            print "acknowledged $client_id $sequence $addresses[0]\n";
        } else {
            print "unanswered $client_id $sequence\n";    # It may have been committed.
            undef $connection;
        }
    }
    exit;
}

my %pipes;
while (my $line = <STDIN>) {
    my (undef, $client_id, $sequence) = split ' ', $line;
    if (!$pipes{$client_id}) {
        pipe my $reader, $pipes{$client_id} or die $!;
        $pipes{$client_id}->autoflush;
        if (!(fork // die $!)) {
            close $_ for values %pipes;
            run_client($reader);
        }
    }
    print { $pipes{$client_id} } "$client_id $sequence ", time + $timeout_seconds, "\n";
}
