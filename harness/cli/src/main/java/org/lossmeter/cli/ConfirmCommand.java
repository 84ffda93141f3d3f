package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.coordinator.attempt.ExternalSteps;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "confirm",
    description = "Tells a running trial that you have applied its external fault step.")
final class ConfirmCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "The trial's directory.")
  Path directory;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "STEP",
      description = "The step's name. Default: the step that the trial awaits.")
  @Nullable String step;

  @Override
  public Integer call() throws IOException {
    String confirmedStep = ExternalSteps.confirmStep(directory, step);
    spec.commandLine().getOut().println("Confirmed step '" + confirmedStep + "'.");
    return ExitCode.OK;
  }
}
