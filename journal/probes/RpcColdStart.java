import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.core.Json;
import org.lossmeter.settings.Endpoint;
import org.lossmeter.transport.EventLoops;
import org.lossmeter.transport.Handshake;
import org.lossmeter.transport.RpcClient;
import org.lossmeter.transport.RpcServer;

/** Prints the CPU time of a JVM that serves and makes one JSON call. Argument: grpc or own. */
public final class RpcColdStart {
  private static final String HOST = "127.0.0.1";

  public interface EchoApi {
    CompletableFuture<String> echoText(String text);
  }

  public static void main(String[] arguments) throws Exception {
    String reply = arguments[0].equals("grpc") ? GrpcCall.callServer() : callOwnServer();
    long cpuMillis = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
    System.out.println(reply + " " + cpuMillis + " ms");
    Runtime.getRuntime().halt(0);
  }

  private static String callOwnServer() throws Exception {
    var group = EventLoops.createGroup(1, "probe");
    Handshake handshake = new Handshake("probe", "token", "1");
    EchoApi service = CompletableFuture::completedFuture;
    int port = RpcServer.start(group, HOST, 0, handshake, null, EchoApi.class, service).getPort();
    return RpcClient.create(EchoApi.class, new Endpoint(HOST, port), null, handshake, group)
        .getProxy()
        .echoText("own")
        .join();
  }

  private static final class GrpcCall implements MethodDescriptor.Marshaller<String> {
    static String callServer() throws Exception {
      MethodDescriptor<String, String> method =
          MethodDescriptor.newBuilder(new GrpcCall(), new GrpcCall())
              .setType(MethodDescriptor.MethodType.UNARY)
              .setFullMethodName("probe/echo")
              .build();
      ServerCalls.UnaryMethod<String, String> service =
          (text, observer) -> {
            observer.onNext(text);
            observer.onCompleted();
          };
      Server server =
          NettyServerBuilder.forAddress(new InetSocketAddress(HOST, 0))
              .addService(
                  ServerServiceDefinition.builder("probe")
                      .addMethod(method, ServerCalls.asyncUnaryCall(service))
                      .build())
              .build()
              .start();
      var channel = NettyChannelBuilder.forAddress(HOST, server.getPort()).usePlaintext();
      return ClientCalls.blockingUnaryCall(
          channel.proxyDetector(address -> null).build(), method, CallOptions.DEFAULT, "grpc");
    }

    @Override
    public InputStream stream(String value) {
      return new ByteArrayInputStream(Json.toBytes(value));
    }

    @Override
    public String parse(InputStream input) {
      return Json.fromBytes(Uncheck.get(input::readAllBytes), String.class);
    }
  }
}
