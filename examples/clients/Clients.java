// Jedis, Lettuce and Redisson in each mode. README.md says what it answers.
import com.sun.net.httpserver.HttpServer;
import io.lettuce.core.ClientOptions;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.api.StatefulConnection;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.net.InetSocketAddress;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.redisson.Redisson;
import org.redisson.api.BatchOptions;
import org.redisson.api.RScript;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.BaseConfig;
import org.redisson.config.Config;
import org.redisson.config.SentinelServersConfig;
import redis.clients.jedis.*;
import redis.clients.jedis.csc.CacheConfig;

@SuppressWarnings("deprecation")
public class Clients {
    interface Client {
        void act(String action, String key) throws Exception;
    }

    static final String INCREMENT = "return redis.call('INCR', KEYS[1])";
    static final String ONCE = "return redis.call('TH.ONCE', KEYS[1], 600000, 'INCR', KEYS[1])";

    static Client connect(String query) {
        var settings = new HashMap<String, String>();
        for (var pair : query.split("&")) settings.put(pair.split("=")[0], pair.split("=")[1]);
        switch (settings.get("library")) {
        case "lettuce":
            return new Lettuce(settings);
        case "redisson":
            return redisson(settings);
        default:
            var jedis = jedis(settings);
            return (action, key) -> act(jedis, action, key);
        }
    }

    static UnifiedJedis jedis(Map<String, String> settings) {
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
        case "script" -> client.evalsha(client.scriptLoad(INCREMENT), 1, key);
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

    // Left to itself, Lettuce reconnects unseen. It then resends what was unanswered, and has lost any WATCH.
    static class Lettuce implements Client {
        final Map<String, String> settings;
        final Duration timeout;
        static final io.lettuce.core.resource.ClientResources threads = io.lettuce.core.resource.ClientResources.create();
        // A transaction needs a connection to itself.
        final Queue<StatefulConnection<String, String>> idle = new ConcurrentLinkedQueue<>();

        Lettuce(Map<String, String> settings) {
            this.settings = settings;
            timeout = Duration.ofSeconds(Integer.parseInt(settings.getOrDefault("timeout", "60")));
        }

        RedisURI complete(RedisURI.Builder uri) {
            if (settings.containsKey("secret")) uri.withSsl(true).withAuthentication("limiter", settings.get("secret"));
            return uri.withTimeout(timeout).build();
        }

        StatefulConnection<String, String> open() {
            var nodes = Arrays.stream(settings.get("addrs").split(",")).map(HostAndPort::from)
                .map(node -> complete(RedisURI.Builder.redis(node.getHost(), node.getPort()))).toList();
            var reconnects = !settings.containsKey("careful");
            if (settings.get("mode").equals("cluster")) {
                var client = io.lettuce.core.cluster.RedisClusterClient.create(threads, nodes);
                client.setOptions(ClusterClientOptions.builder().autoReconnect(reconnects).build());
                return client.connect();
            }
            var sentinels = RedisURI.builder().withSentinelMasterId("quotas");
            nodes.forEach(sentinels::withSentinel);
            var client = io.lettuce.core.RedisClient.create(threads, settings.get("mode").equals("sentinel") ? complete(sentinels) : nodes.get(0));
            client.setOptions(ClientOptions.builder().autoReconnect(reconnects).build());
            return client.connect();
        }

        public void act(String action, String key) throws Exception {
            var connection = Objects.requireNonNullElseGet(idle.poll(), this::open);
            try {
                act(connection instanceof StatefulRedisConnection<String, String> plain ? plain.async()
                    : ((StatefulRedisClusterConnection<String, String>) connection).async(), action, key);
                idle.add(connection);
            } catch (Exception error) {
                connection.closeAsync();
                throw error;
            }
        }

        void act(RedisClusterAsyncCommands<String, String> client, String action, String key) throws Exception {
            switch (action) {
            case "incr" -> await(client.incr(key));
            case "script" -> await(client.evalsha(await(client.scriptLoad(INCREMENT)), ScriptOutputType.INTEGER, key));
            case "once" -> await(client.eval(ONCE, ScriptOutputType.INTEGER, key));
            case "pipeline" -> {
                for (var reply : List.of(client.incr(key), client.incr(key + ":2"))) await(reply);
            }
            case "transaction", "watched" -> {
                var plain = (RedisAsyncCommands<String, String>) client;
                if (action.equals("watched")) {
                    await(plain.watch(key + ":guard"));
                    await(plain.incr(key + ":guard"));
                }
                await(plain.multi());
                var replies = List.of(plain.incr(key), plain.incr(key + ":2"));
                if (await(plain.exec()).wasDiscarded()) throw new ConcurrentModificationException();
                for (var reply : replies) await(reply);
            }
            }
        }

        <T> T await(Future<T> reply) throws Exception {
            return reply.get(timeout.toSeconds(), TimeUnit.SECONDS);
        }
    }

    static Client redisson(Map<String, String> settings) {
        var scheme = settings.containsKey("secret") ? "rediss://" : "redis://";
        var nodes = Arrays.stream(settings.get("addrs").split(",")).map(scheme::concat).toArray(String[]::new);
        var config = new Config().setCodec(StringCodec.INSTANCE).setNettyThreads(2);
        BaseConfig<?> servers = switch (settings.get("mode")) {
            case "cluster" -> config.useClusterServers().addNodeAddress(nodes).setScanInterval(1000);
            case "sentinel" -> config.useSentinelServers().addSentinelAddress(nodes).setMasterName("quotas").setCheckSentinelsList(false);
            default -> config.useSingleServer().setAddress(nodes[0]);
        };
        servers.setTimeout(1000 * Integer.parseInt(settings.getOrDefault("timeout", "60")));
        if (settings.containsKey("secret")) config.setUsername("limiter").setPassword(settings.get("secret"));
        if (servers instanceof SentinelServersConfig sentinels) sentinels.setSentinelUsername(config.getUsername()).setSentinelPassword(config.getPassword());
        if (settings.containsKey("careful")) servers.setRetryAttempts(0);
        var client = Redisson.create(config);

        return (action, key) -> {
            var scripts = client.getScript();
            switch (action) {
            case "incr" -> client.getAtomicLong(key).incrementAndGet();
            case "script" -> scripts.evalSha(RScript.Mode.READ_WRITE, scripts.scriptLoad(INCREMENT), RScript.ReturnType.LONG, List.of(key));
            case "once" -> scripts.eval(RScript.Mode.READ_WRITE, ONCE, RScript.ReturnType.LONG, List.of(key));
            case "pipeline", "transaction" -> {
                var mode = action.equals("pipeline") ? BatchOptions.ExecutionMode.IN_MEMORY : BatchOptions.ExecutionMode.IN_MEMORY_ATOMIC;
                var batch = client.createBatch(BatchOptions.defaults().executionMode(mode));
                batch.getAtomicLong(key).incrementAndGetAsync();
                batch.getAtomicLong(key + ":2").incrementAndGetAsync();
                batch.execute();
            }
            }
        };
    }

    static void trust(String authority) throws Exception {
        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null);
        store.setCertificateEntry("authority", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(authority)));
        var file = authority + ".p12";
        try (var out = new FileOutputStream(file)) {
            store.store(out, "public".toCharArray());
        }
        System.setProperty("javax.net.ssl.trustStore", file);
        System.setProperty("javax.net.ssl.trustStorePassword", "public");
    }

    public static void main(String[] args) throws Exception {
        java.util.logging.LogManager.getLogManager().reset();
        trust(System.getenv("SSL_CERT_FILE"));
        var clients = new ConcurrentHashMap<String, Client>();
        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT"))), 256);
        server.createContext("/", exchange -> {
            var url = exchange.getRequestURI();
            var path = url.getPath().split("/");
            try {
                clients.computeIfAbsent(url.getQuery(), Clients::connect).act(path[1], path[2]);
                exchange.sendResponseHeaders(200, -1);
            } catch (Exception error) {
                exchange.sendResponseHeaders(500, 0);
                exchange.getResponseBody().write((error + ": " + error.getCause() + Arrays.toString(error.getSuppressed())).getBytes());
            }
            exchange.close();
        });
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
    }
}
