package org.lossmeter.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.status.StatusReading;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The entry point. Subcommands inherit the help options and the list of exit codes. */
@Command(
    name = "lossmeter",
    description = "Counts the acknowledged writes that a replicated database loses in a failover.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Main.VersionProvider.class,
    showDefaultValues = true,
    sortOptions = false,
    usageHelpWidth = 100,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:success; as a verdict, zero_loss",
      "1:internal error",
      "2:usage error",
      "3:loss: an acknowledged write is missing from the new primary",
      "4:invalid: no count can be trusted",
      "5:inconclusive: no loss was found, but the evidence does not prove zero loss"
    })
public final class Main {
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          DemoCommand.class,
          CaptureCommand.class,
          TrialCommand.class,
          CampaignCommand.class,
          StatusCommand.class,
          ConfirmCommand.class,
          AnalyzeCommand.class,
          WritesCommand.class,
          ReportCommand.class,
          CompareCommand.class,
          ReproduceCommand.class,
          VerifyCommand.class,
          LedgerCommand.class,
          DataCommand.class,
          AgentCommand.class,
          CredentialsCommand.class,
          CompletionCommand.class);

  private Main() {}

  public static void main(String[] args) {
    List<Class<?>> subcommands = selectSubcommands(args);
    if (subcommands.equals(List.of(StatusCommand.class))) {
      StatusReading.preloadDeserializers();
    }
    int exitCode = createCommandLine(subcommands).execute(args);
    System.exit(exitCode == ExitCode.OK ? checkOutput() : exitCode);
  }

  /** Returns the exit code of a command that succeeded. A pipe's reader may exit early. */
  private static int checkOutput() {
    try {
      StandardOutput.checkWrites();
      return ExitCode.OK;
    } catch (StandardOutput.BrokenPipeException e) {
      return ExitCode.OK;
    } catch (IOException e) {
      System.err.println("lossmeter: " + e.getMessage());
      return ExitCode.SOFTWARE;
    }
  }

  /** Returns the parser with its type converters and error handlers. */
  public static CommandLine createCommandLine() {
    return createCommandLine(SUBCOMMANDS);
  }

  /** Returns the subcommands that {@code args} need. Inspecting all of them takes 0.2 s. */
  static List<Class<?>> selectSubcommands(String... args) {
    return SUBCOMMANDS.stream()
        .filter(type -> args.length > 0 && type.getAnnotation(Command.class).name().equals(args[0]))
        .filter(type -> type != CompletionCommand.class)
        .findFirst()
        .<List<Class<?>>>map(List::of)
        .orElse(SUBCOMMANDS);
  }

  static CommandLine createCommandLine(List<Class<?>> subcommands) {
    ErrorReporter errorReporter = new ErrorReporter();
    CommandLine commandLine = new CommandLine(new Main());
    subcommands.forEach(commandLine::addSubcommand);
    return commandLine
        .registerConverter(Duration.class, Main::parseDuration)
        .registerConverter(Endpoint.class, Endpoint::parse)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter);
  }

  static Duration parseDuration(String text) {
    try {
      return Durations.parse(text);
    } catch (UsageException | IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"lossmeter " + BuildInfo.getVersion()};
    }
  }
}
