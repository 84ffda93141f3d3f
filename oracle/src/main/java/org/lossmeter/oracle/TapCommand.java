package org.lossmeter.oracle;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.TapServer;
import org.lossmeter.oracle.tap.WireProtocol;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "tap",
    description = "Records one trial's client connections, until SIGINT or SIGTERM.")
final class TapCommand implements Callable<Integer> {
  @Option(names = "--port", description = "Loopback port; 0 selects a free one.")
  private int port;

  @Option(names = "--threads", description = "Number of event loops.")
  private int threadCount = 4;

  @Option(names = "--output", required = true, description = "New file for the records.")
  private Path outputFile;

  @Option(names = "--database", description = "The trial's database.type.")
  private String databaseType = "builtin";

  @Option(names = "--certificate", description = "The trial's database.pem, for database.tls.")
  private @Nullable Path certificateFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    TapServer tap =
        new TapServer(WireProtocol.forDatabase(databaseType), port, threadCount, outputFile);
    if (certificateFile != null) {
      tap.setCertificateFile(certificateFile);
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    tap.close();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
    System.out.println("load.tap=" + tap.getAddress());
    Thread.currentThread().join();
    return 0;
  }
}
