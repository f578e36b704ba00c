// Limitador, on its blocking Redis storage. See ../README.md.
use limitador::limit::{Context, Limit};
use limitador::storage::redis::RedisStorage;
use limitador::RateLimiter;
use std::{collections::HashMap, env, error::Error, sync::Arc, sync::Mutex, thread};

const LIMIT: u64 = 5;

/// Each key has a namespace with one limit, so that deleting the limit resets only that key.
fn answer(limiter: &RateLimiter, url: &str) -> Result<(u16, String), Box<dyn Error>> {
    let [_, library, action, key, seconds] = url.split('/').collect::<Vec<_>>()[..] else {
        return Err("no such path".into());
    };
    let limit = Limit::new(key, LIMIT, seconds.parse()?, vec![], vec!["user".try_into()?]);
    limiter.add_limit(limit.clone());
    let namespace = key.into();
    let context: Context = HashMap::from([("user".to_string(), key.to_string())]).into();
    // Limitador checks and counts in separate round trips, so even on Redis it is exact only for one caller at a time.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock()?;
    match action {
        "take" if library == "limitador" => {
            let limited = limiter.check_rate_limited_and_update(&namespace, &context, 1)?.limited;
            Ok((if limited { 429 } else { 200 }, String::new()))
        }
        "take" => {
            let Some(id) = limiter.reserve(&namespace, &context, 1, None)?.reservation_id else {
                return Ok((429, String::new()));
            };
            limiter.commit_reservation(&namespace, &context, Some(&id), 1)?;
            Ok((200, String::new()))
        }
        "peek" => {
            let counters = limiter.get_counters(&namespace)?;
            Ok((200, counters.iter().find_map(|c| c.remaining()).unwrap_or(LIMIT).to_string()))
        }
        _ => Ok(limiter.delete_limit(&limit).map(|()| (200, String::new()))?),
    }
}

fn main() -> Result<(), Box<dyn Error + Send + Sync>> {
    let pool = r2d2::Pool::new(redis::Client::open(env::var("REDIS_URL")?)?)?;
    let limiter = RateLimiter::new_with_storage(Box::new(RedisStorage::from_provider(Arc::new(pool))));
    let server = tiny_http::Server::http(format!("127.0.0.1:{}", env::var("PORT")?))?;
    thread::scope(|threads| {
        for request in server.incoming_requests() {
            threads.spawn(|| {
                let (status, body) = answer(&limiter, request.url()).unwrap_or_else(|error| (500, error.to_string()));
                request.respond(tiny_http::Response::from_string(body).with_status_code(status))
            });
        }
    });
    Ok(())
}
