package org.lossmeter.recording;

import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * One read of a primary's state or log.
 *
 * @param valid identities with at least one row whose checksum matches
 * @param duplicates identities with more than one such row
 * @param corruptRows the lowest {@value #MAX_LISTED_CORRUPT_ROWS} distinct corrupt rows, sorted
 * @param corruptRowCount all corrupt rows, listed or not
 * @param rowCount all rows outside the reserved keys, including duplicate and corrupt rows
 */
public record RowScan(
    IdentitySet valid,
    IdentitySet duplicates,
    List<CorruptRow> corruptRows,
    long corruptRowCount,
    long rowCount) {
  public static final int MAX_LISTED_CORRUPT_ROWS = 10_000;

  public RowScan {
    corruptRows = List.copyOf(corruptRows);
    long minimumRowCount = valid.getCardinality() + duplicates.getCardinality() + corruptRowCount;
    if (corruptRowCount < corruptRows.size() || rowCount < minimumRowCount) {
      throw new IllegalArgumentException(
          "row counts are below the listed rows: rowCount="
              + rowCount
              + ", corruptRowCount="
              + corruptRowCount);
    }
  }

  public static RowScan empty() {
    return of(new IdentitySet());
  }

  /** Returns a scan that met each identity of {@code valid} once, and nothing else. */
  public static RowScan of(IdentitySet valid) {
    return new RowScan(valid, new IdentitySet(), List.of(), 0, valid.getCardinality());
  }

  /** Returns this scan with {@code rows} as its valid rows, and all its anomalies. */
  public RowScan withValid(IdentitySet rows) {
    long omittedCount = valid.getCardinality() - rows.getCardinality();
    return new RowScan(rows, duplicates, corruptRows, corruptRowCount, rowCount - omittedCount);
  }

  /**
   * Writes the scan for {@link #readFrom} of the same build. Flushes {@code stream} and leaves it
   * open.
   */
  public void writeTo(OutputStream stream) throws IOException {
    DataOutputStream output = new DataOutputStream(new BufferedOutputStream(stream));
    writeIdentities(valid, output);
    writeIdentities(duplicates, output);
    output.writeInt(corruptRows.size());
    for (CorruptRow row : corruptRows) {
      output.writeInt(row.clientId());
      output.writeLong(row.sequence());
      output.writeUTF(row.keyHex());
    }
    output.writeLong(corruptRowCount);
    output.writeLong(rowCount);
    output.flush();
  }

  /**
   * Reads exactly one scan, without reading ahead. Pass a buffered stream.
   *
   * @throws IOException if the input is truncated or malformed
   */
  public static RowScan readFrom(InputStream stream) throws IOException {
    DataInputStream input = new DataInputStream(stream);
    try {
      IdentitySet valid = readIdentities(input);
      IdentitySet duplicates = readIdentities(input);
      List<CorruptRow> corruptRows = new ArrayList<>();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        corruptRows.add(new CorruptRow(input.readInt(), input.readLong(), input.readUTF()));
      }
      return new RowScan(valid, duplicates, corruptRows, input.readLong(), input.readLong());
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw new IOException("malformed row scan: " + e.getMessage(), e);
    }
  }

  private static void writeIdentities(IdentitySet identities, DataOutputStream output)
      throws IOException {
    int[] clientIds = identities.getClientIds();
    output.writeInt(clientIds.length);
    for (int clientId : clientIds) {
      RangeSet ranges = identities.getRanges(clientId);
      output.writeInt(clientId);
      output.writeLong(ranges.getRangeCount());
      for (Iterator<RangeSet.Range> iterator = ranges.iterateRanges(); iterator.hasNext(); ) {
        RangeSet.Range range = iterator.next();
        output.writeLong(range.first());
        output.writeLong(range.last());
      }
    }
  }

  private static IdentitySet readIdentities(DataInputStream input) throws IOException {
    IdentitySet identities = new IdentitySet();
    for (int remainingClients = input.readInt(); remainingClients > 0; remainingClients--) {
      int clientId = input.readInt();
      for (long remainingRanges = input.readLong(); remainingRanges > 0; remainingRanges--) {
        identities.add(clientId, input.readLong(), input.readLong());
      }
    }
    return identities;
  }
}
