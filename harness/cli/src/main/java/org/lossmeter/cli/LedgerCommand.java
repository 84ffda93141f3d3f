package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.lossmeter.ledger.LedgerDump;
import org.lossmeter.result.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Groups the commands that inspect ledger nodes. */
@Command(
    name = "ledger",
    description = "Inspects the files of a ledger node.",
    subcommands = LedgerCommand.DumpCommand.class)
final class LedgerCommand {
  @Command(
      name = "dump",
      description = {
        "Prints a ledger node's restarts, fences, accepted decisions and streams.",
        "Exits with 4 if the file has a torn or corrupt record; the records before it are printed."
      })
  static final class DumpCommand implements Callable<Integer> {
    @Spec private CommandSpec spec;

    @Parameters(
        paramLabel = "DIR",
        description = "The node's data_directory in processes.json; see trial --keep-data.")
    private Path dataDirectory;

    @Option(names = "--entries", description = "Also print every entry, in hexadecimal.")
    private boolean includeEntries;

    @Override
    public Integer call() throws IOException {
      boolean intact =
          LedgerDump.printDirectory(dataDirectory, includeEntries, spec.commandLine().getOut());
      return intact ? ExitCode.OK : VerdictExitCode.of(Verdict.INVALID);
    }
  }
}
