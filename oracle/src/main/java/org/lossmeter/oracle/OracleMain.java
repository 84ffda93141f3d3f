package org.lossmeter.oracle;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The oracle's command line. */
@Command(
    name = "oracle",
    description = "Checks lossmeter's counts against independent evidence.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      TapCommand.class,
      TrialCommand.class,
      CheckCommand.class,
      CampaignCommand.class,
      PromisesCommand.class
    })
public final class OracleMain {
  private OracleMain() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new OracleMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
