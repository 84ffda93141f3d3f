package org.lossmeter.cli;

import java.io.IOException;
import java.io.PrintWriter;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.lossmeter.common.UsageException;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns exceptions into a message on stderr and an exit code. Only bugs print a stack trace. */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  /** The status that a shell reports for a process terminated by SIGPIPE. */
  private static final int BROKEN_PIPE_EXIT_CODE = 141;

  @Override
  public int handleParseException(ParameterException exception, String[] args) {
    CommandLine commandLine = exception.getCommandLine();
    PrintWriter stderr = commandLine.getErr();
    if (args.length == 0) {
      commandLine.usage(stderr);
    } else {
      stderr.println("lossmeter: " + exception.getMessage());
      UnmatchedArgumentException.printSuggestions(exception, stderr);
      stderr.printf("See '%s --help'.%n", commandLine.getCommandSpec().qualifiedName());
    }
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine commandLine, ParseResult parseResult) {
    PrintWriter stderr = commandLine.getErr();
    if (exception instanceof UsageException) {
      stderr.println("lossmeter: " + exception.getMessage());
      return ExitCode.USAGE;
    }
    // An I/O error may arrive wrapped by a stream, a future or another thread.
    IOException cause = ExceptionUtils.throwableOfType(exception, IOException.class);
    if (cause instanceof StandardOutput.BrokenPipeException) {
      return BROKEN_PIPE_EXIT_CODE;
    }
    if (cause != null) {
      stderr.println("lossmeter: " + cause.getClass().getSimpleName() + ": " + cause.getMessage());
    } else {
      stderr.print("lossmeter: internal error: ");
      exception.printStackTrace(stderr);
    }
    return ExitCode.SOFTWARE;
  }
}
