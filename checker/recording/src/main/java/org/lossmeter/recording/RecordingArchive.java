package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.nio.file.ProviderNotFoundException;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.LocalDateTime;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipOutputStream;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.file.Manifest;

/** A recording's files, with their {@code SHA256SUMS}, in one ZIP file. */
public final class RecordingArchive {
  /** Equal recordings have equal archives. */
  private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

  private RecordingArchive() {}

  /** Writes the archive to {@code output}, and closes it. */
  public static void write(Recording recording, OutputStream output) throws IOException {
    try (ZipOutputStream archive = new ZipOutputStream(new BufferedOutputStream(output))) {
      archive.setLevel(Deflater.BEST_SPEED);
      StringBuilder checksums = new StringBuilder();
      for (Map.Entry<String, StreamedContent> file :
          RecordingWriter.encodeFiles(recording).entrySet()) {
        MessageDigest digest = Sha256.createDigest();
        startEntry(archive, file.getKey());
        file.getValue().writeTo(new DigestOutputStream(archive, digest));
        checksums.append(
            Manifest.formatLine(HexFormat.of().formatHex(digest.digest()), file.getKey()));
      }
      startEntry(archive, Manifest.FILE_NAME);
      archive.write(checksums.toString().getBytes(UTF_8));
    }
  }

  /**
   * Reads the archive {@code file}.
   *
   * @throws DamagedRecordingException if it is altered or malformed
   */
  public static Recording read(Path file) throws IOException {
    try (FileSystem archive = openArchive(file)) {
      return RecordingReader.read(archive.getPath("/"));
    } catch (ZipException e) {
      throw describeDamage(file, e);
    }
  }

  /** Like {@link #read}, but only verifies the checksums, and so needs little memory. */
  public static void verify(Path file) throws IOException {
    try (FileSystem archive = openArchive(file)) {
      Path root = archive.getPath("/");
      Manifest.parse(Manifest.readText(root)).verifyFiles(root);
    } catch (ZipException e) {
      throw describeDamage(file, e);
    }
  }

  /** The JDK throws a {@link ZipException} only for a malformed file whose name ends in .zip. */
  private static FileSystem openArchive(Path file) throws IOException {
    try {
      return FileSystems.newFileSystem(file);
    } catch (ProviderNotFoundException e) {
      throw new DamagedRecordingException(file.getFileName() + " is no ZIP archive", e);
    }
  }

  private static DamagedRecordingException describeDamage(Path file, ZipException cause) {
    return new DamagedRecordingException(
        file.getFileName() + " is malformed: " + cause.getMessage(), cause);
  }

  private static void startEntry(ZipOutputStream archive, String name) throws IOException {
    ZipEntry entry = new ZipEntry(name);
    entry.setTimeLocal(ENTRY_TIME);
    archive.putNextEntry(entry);
  }
}
