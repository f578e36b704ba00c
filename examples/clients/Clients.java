// Jedis in each mode. README.md says what it answers.
import com.sun.net.httpserver.HttpServer;
import java.io.FileInputStream;
import java.net.InetSocketAddress;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.*;
import java.util.concurrent.*;
import javax.net.ssl.*;
import redis.clients.jedis.*;
import redis.clients.jedis.csc.CacheConfig;

@SuppressWarnings("deprecation")
public class Clients {
    static UnifiedJedis connect(String query) {
        var settings = new HashMap<String, String>();
        for (var pair : query.split("&")) settings.put(pair.split("=")[0], pair.split("=")[1]);
        var nodes = new LinkedHashSet<HostAndPort>();
        for (var addr : settings.get("addrs").split(",")) nodes.add(HostAndPort.from(addr));
        var options = DefaultJedisClientConfig.builder().timeoutMillis(1000 * Integer.parseInt(settings.getOrDefault("timeout", "60")));
        if (settings.containsKey("secret")) options.user("limiter").password(settings.get("secret")).ssl(true);
        var cache = settings.containsKey("cache") ? CacheConfig.builder().build() : null;
        if (cache != null) options.resp3();
        var config = options.build();

        switch (settings.get("mode")) {
        case "cluster":
            var cluster = RedisClusterClient.builder().nodes(nodes).clientConfig(config).cacheConfig(cache);
            return (settings.containsKey("careful") ? cluster.maxAttempts(1) : cluster).build();
        case "sentinel":
            return RedisSentinelClient.builder().masterName("quotas").sentinels(nodes).sentinelClientConfig(config).clientConfig(config).cacheConfig(cache).build();
        default:
            return RedisClient.builder().hostAndPort(nodes.iterator().next()).clientConfig(config).cacheConfig(cache).build();
        }
    }

    static void act(UnifiedJedis client, String action, String key) {
        switch (action) {
        case "incr" -> client.incr(key);
        case "script" -> client.evalsha(client.scriptLoad("return redis.call('INCR', KEYS[1])"), 1, key);
        case "once" -> client.sendCommand(key, "TH.ONCE"::getBytes, key, "600000", "INCR", key);
        case "pipeline" -> {
            try (var pipeline = client.pipelined()) {
                var replies = List.of(pipeline.incr(key), pipeline.incr(key + ":2"));
                pipeline.sync();
                replies.forEach(Response::get);
            }
        }
        case "transaction" -> {
            try (var transaction = client.multi()) {
                var replies = List.of(transaction.incr(key), transaction.incr(key + ":2"));
                transaction.exec();
                replies.forEach(Response::get);
            }
        }
        }
    }

    static void trust(String authority) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        store.setCertificateEntry("authority", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(authority)));
        var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        managers.init(store);
        var context = SSLContext.getInstance("TLS");
        context.init(null, managers.getTrustManagers(), null);
        SSLContext.setDefault(context);
    }

    public static void main(String[] args) throws Exception {
        trust(System.getenv("SSL_CERT_FILE"));
        var clients = new ConcurrentHashMap<String, UnifiedJedis>();
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT"))), 256);
        server.createContext("/", exchange -> {
            var url = exchange.getRequestURI();
            var path = url.getPath().split("/");
            try {
                act(clients.computeIfAbsent(url.getQuery(), Clients::connect), path[1], path[2]);
                exchange.sendResponseHeaders(200, -1);
            } catch (RuntimeException error) {
                exchange.sendResponseHeaders(500, 0);
                exchange.getResponseBody().write((error + ": " + error.getCause() + Arrays.toString(error.getSuppressed())).getBytes());
            }
            exchange.close();
        });
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
    }
}
