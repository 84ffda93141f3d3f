package org.lossmeter.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Standard output for data. It is UTF-8 in any locale, and a failed write throws, so that a full
 * disk or a closed pipe cannot leave truncated output behind a successful exit code.
 */
final class StandardOutput extends OutputStream {
  private static final Path DESCRIPTOR_LINK = Path.of("/proc/self/fd/1");

  /** The reader of the pipe has exited, as {@code head} does. */
  static final class BrokenPipeException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private StandardOutput() {}

  /** Returns a writer whose {@code close} flushes the stream and leaves it open. */
  static Writer openWriter() {
    return new OutputStreamWriter(new StandardOutput(), UTF_8);
  }

  static void printText(String text) throws IOException {
    try (Writer writer = openWriter()) {
      writer.write(text);
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    System.out.write(bytes, offset, length);
    checkWrites();
  }

  /** Throws if any write to {@code System.out} has failed, also one through picocli's writer. */
  static void checkWrites() throws IOException {
    if (System.out.checkError()) {
      throw isPipe()
          ? new BrokenPipeException()
          : new IOException("stdout is closed or full; the output is incomplete");
    }
  }

  static boolean isTerminal() throws IOException {
    return readDescriptorTarget().matches("/dev/(pts/|tty).*");
  }

  private static boolean isPipe() throws IOException {
    return readDescriptorTarget().startsWith("pipe:");
  }

  private static String readDescriptorTarget() throws IOException {
    return Files.isSymbolicLink(DESCRIPTOR_LINK)
        ? Files.readSymbolicLink(DESCRIPTOR_LINK).toString()
        : "";
  }
}
