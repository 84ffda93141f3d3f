import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jnr.ffi.Pointer;
import ru.serce.jnrfuse.ErrorCodes;
import ru.serce.jnrfuse.FuseStubFS;
import ru.serce.jnrfuse.struct.FileStat;
import ru.serce.jnrfuse.struct.FuseFileInfo;

/** The write path of a volume on jnr-fuse, without an undo log. Arguments: backing, mount point. */
public final class LibraryVolume extends FuseStubFS {
  private final Path backingDirectory;
  private final Map<String, FileChannel> channels = new ConcurrentHashMap<>();

  private LibraryVolume(Path backingDirectory) {
    this.backingDirectory = backingDirectory;
  }

  public static void main(String[] arguments) {
    String[] options = {"-o", "big_writes,kernel_cache,attr_timeout=86400,entry_timeout=86400"};
    new LibraryVolume(Path.of(arguments[0])).mount(Path.of(arguments[1]), true, false, options);
  }

  @Override
  public int getattr(String path, FileStat status) {
    try {
      boolean root = path.equals("/");
      status.st_mode.set(root ? FileStat.S_IFDIR | 0700 : FileStat.S_IFREG | 0600);
      status.st_size.set(root ? 0 : Files.size(backingDirectory.resolve(path.substring(1))));
      return 0;
    } catch (IOException e) {
      return -ErrorCodes.ENOENT();
    }
  }

  @Override
  public int create(String path, long mode, FuseFileInfo file) {
    try {
      channels.put(
          path,
          FileChannel.open(
              backingDirectory.resolve(path.substring(1)),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE));
      return 0;
    } catch (IOException e) {
      return -ErrorCodes.EIO();
    }
  }

  @Override
  public int write(String path, Pointer source, long size, long offset, FuseFileInfo file) {
    byte[] bytes = new byte[(int) size];
    source.get(0, bytes, 0, bytes.length);
    try {
      return channels.get(path).write(ByteBuffer.wrap(bytes), offset);
    } catch (IOException e) {
      return -ErrorCodes.EIO();
    }
  }

  /** ENOSYS stops the kernel from asking for security.capability before each write. */
  @Override
  public int getxattr(String path, String name, Pointer value, long size) {
    return -ErrorCodes.ENOSYS();
  }
}
