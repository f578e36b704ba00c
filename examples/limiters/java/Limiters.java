// Java's rate limiters, on their default settings. See ../README.md.

import com.sun.net.httpserver.HttpServer;
import io.github.bucket4j.BucketConfiguration;
import io.github.bucket4j.distributed.proxy.ProxyManager;
import io.github.bucket4j.redis.jedis.Bucket4jJedis;
import io.github.bucket4j.redis.lettuce.Bucket4jLettuce;
import io.lettuce.core.RedisClient;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import org.redisson.Redisson;
import org.redisson.api.RateType;
import org.redisson.config.Config;
import org.springframework.cloud.gateway.filter.ratelimit.RedisRateLimiter;
import org.springframework.core.io.ClassPathResource;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.ReactiveStringRedisTemplate;
import org.springframework.data.redis.core.script.RedisScript;
import redis.clients.jedis.JedisPool;

@SuppressWarnings("deprecation") // Bucket4j takes a JedisPool.
public class Limiters {
    static final int LIMIT = 5;
    static final URI URL = URI.create(System.getenv("REDIS_URL"));

    /** Carries out one action. A refusal is false. */
    interface Library {
        Object run(String action, String key, int seconds);
    }

    static Library bucket4j(ProxyManager<byte[]> buckets) {
        return (action, key, seconds) -> {
            var configuration = BucketConfiguration.builder()
                .addLimit(limit -> limit.capacity(LIMIT).refillGreedy(LIMIT, Duration.ofSeconds(seconds))).build();
            var name = ("bucket4j:" + key).getBytes();
            var bucket = buckets.builder().build(name, () -> configuration);
            if (action.equals("reset")) {
                buckets.removeProxy(name);
                return true;
            }
            return action.equals("take") ? bucket.tryConsume(1) : bucket.getAvailableTokens();
        };
    }

    static Library redisson(int limit) {
        var config = new Config();
        config.useSingleServer().setAddress(URL.toString());
        var client = Redisson.create(config);
        return (action, key, seconds) -> {
            var limiter = client.getRateLimiter("redisson:" + key);
            limiter.trySetRate(RateType.OVERALL, limit, Duration.ofSeconds(seconds));
            return switch (action) {
                case "take" -> limiter.tryAcquire();
                case "peek" -> limiter.availablePermits();
                default -> limiter.delete();
            };
        };
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static Library springCloudGateway() {
        var connections = new LettuceConnectionFactory(LettuceConnectionFactory.createRedisConfiguration(URL.toString()));
        connections.start();
        RedisScript script = RedisScript.of(new ClassPathResource("META-INF/scripts/request_rate_limiter.lua"), java.util.List.class);
        var limiter = new RedisRateLimiter(new ReactiveStringRedisTemplate(connections), script, null);
        return (action, key, seconds) -> {
            // Its rates are by the second, so a longer period makes each request dearer.
            var route = "every" + seconds;
            synchronized (limiter) {
                limiter.getConfig().computeIfAbsent(route, unused -> new RedisRateLimiter.Config()
                    .setReplenishRate(LIMIT).setBurstCapacity(LIMIT * seconds).setRequestedTokens(seconds));
            }
            return limiter.isAllowed(route, key).block().isAllowed();
        };
    }

    public static void main(String[] args) throws Exception {
        var libraries = Map.of(
            "bucket4j-lettuce", bucket4j(Bucket4jLettuce.casBasedBuilder(RedisClient.create(URL.toString())).build()),
            "bucket4j-jedis", bucket4j(Bucket4jJedis.casBasedBuilder(new JedisPool(URL)).build()),
            "redisson", redisson(LIMIT),
            "redisson-long", redisson(20_000),
            "spring-cloud-gateway", springCloudGateway());

        var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(System.getenv("PORT"))), 128);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", exchange -> {
            var path = exchange.getRequestURI().getPath().split("/");
            Object result;
            try {
                result = libraries.get(path[1]).run(path[2], path[3], Integer.parseInt(path[4]));
            } catch (RuntimeException e) {
                result = e;
            }
            exchange.sendResponseHeaders(result instanceof Exception ? 500 : result.equals(false) ? 429 : 200, 0);
            exchange.getResponseBody().write(result.toString().getBytes());
            exchange.close();
        });
        server.start();
    }
}
