package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lossmeter.control.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Generates the key pair that agents and coordinators share. */
@Command(
    name = "credentials",
    description =
        "Generates TLS credentials. Copy the directory to every agent and to the coordinator.")
final class CredentialsCommand implements Callable<Integer> {
  @Option(
      names = "--output",
      paramLabel = "DIR",
      required = true,
      description = "A directory that does not exist yet.")
  Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    Credentials.generate(outputDirectory);
    StandardOutput.printText(
        "Wrote the credentials to "
            + outputDirectory
            + ". Whoever can read them can run trials on your agents.\n");
    return 0;
  }
}
