package org.lossmeter.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.ledger.log.LogFormat;
import org.lossmeter.ledger.log.LogScanner;
import org.lossmeter.ledger.log.StreamIndex;
import org.lossmeter.ledger.protocol.Proposal;
import org.lossmeter.recording.SealedStream;

/** Prints a ledger node's file without changing it. The node may be running. */
public final class LedgerDump {
  private LedgerDump() {}

  /**
   * Prints the notes and accepted proposals in file order, then each stream's length and digest.
   *
   * @param includeEntries whether to print every entry too, in hexadecimal
   * @return whether the whole file is valid
   * @throws UsageException if {@code dataDirectory} has no ledger file
   */
  public static boolean printDirectory(
      Path dataDirectory, boolean includeEntries, PrintWriter output) throws IOException {
    Path path = dataDirectory.resolve(LogFormat.FILE_NAME);
    if (!Files.isRegularFile(path)) {
      throw new UsageException(
          dataDirectory
              + " is not a ledger node's data directory: it has no "
              + LogFormat.FILE_NAME);
    }
    try (FileChannel file = FileChannel.open(path)) {
      long fileLength = file.size();
      LogScanner.Result scan =
          LogScanner.scanFile(file::read, fileLength, new RecordPrinter(includeEntries, output));
      for (StreamIndex index : scan.streams()) {
        SealedStream stream = index.getDurablePrefix().toSealedStream();
        output.println(
            "stream "
                + quoteText(stream.name())
                + " entries="
                + stream.entryCount()
                + " digest="
                + stream.digest());
      }
      output.println(
          "file attempt="
              + quoteText(Objects.requireNonNullElse(scan.attemptId(), ""))
              + " valid_bytes="
              + scan.validLength()
              + " invalid_bytes="
              + (fileLength - scan.validLength()));
      output.flush();
      return scan.validLength() == fileLength;
    }
  }

  private static String quoteText(String text) {
    return new String(Json.toBytes(text), UTF_8);
  }

  private record RecordPrinter(boolean includeEntries, PrintWriter output)
      implements LogScanner.Visitor {
    @Override
    public void visitEntry(String stream, long index, ByteBuffer payload) {
      if (includeEntries) {
        output.println(
            "entry "
                + quoteText(stream)
                + " index="
                + index
                + " payload="
                + ByteBufUtil.hexDump(Unpooled.wrappedBuffer(payload)));
      }
    }

    @Override
    public void visitProposal(Proposal proposal) {
      output.println(
          "accepted "
              + quoteText(proposal.getKey())
              + " controller="
              + proposal.getControllerId()
              + " value="
              + quoteText(
                  new String(DecisionCompression.decompressValue(proposal.getValue()), UTF_8)));
    }

    @Override
    public void visitNote(String text) {
      output.println("note " + quoteText(text));
    }
  }
}
