import os
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from typing import Any, Unpack

from harness import PATIENCE, URL, Proxy, account, customer, outage, spent, until

from tallyhouse import Lost, Refused, Rejected, Settings, Tallyhouse, TallyhouseError, Unavailable, path


class Plain(unittest.TestCase):
    def client(self, *urls: str, **settings: Unpack[Settings]) -> Tallyhouse:
        self.lost: list[Lost] = []
        usual: Settings = {"timeout": PATIENCE, "keep": 600, "lease": 600, "on_lost": self.lost.append}
        return self.enterContext(Tallyhouse(*urls or (URL,), **(usual | settings)))

    def test_a_call_is_held_raised_and_charged_what_it_used(self) -> None:
        acme = customer({"requests/day": 5})
        with self.client().call(path(acme, "a/b"), cost=100, tokens=50) as call:
            self.assertEqual(call.grant.available, 900)
            self.assertEqual(call.grant.headers()["RateLimit-Remaining"], "4")
            call.extend(cost=300)
            with self.assertRaises(Refused) as refusal:
                call.extend(cost=1001)
            self.assertEqual((refusal.exception.limit, account(acme)["held"]), ("money", 300))
            call.used(cost=70)
        self.assertEqual(account(acme + "/a%2Fb")["used"], {"cost": 70, "tokens": 50, "units": 0, "requests": 1})
        self.assertRaises(TallyhouseError, call.extend, cost=1)
        self.assertRaises(TallyhouseError, call.__enter__)

    def test_an_exception_pays_the_estimate_unless_it_is_waived(self) -> None:
        th, acme = self.client(), customer()
        with self.assertRaises(KeyError), th.call(acme, cost=100):
            raise KeyError
        with self.assertRaises(KeyboardInterrupt), th.call(acme, cost=30) as call:
            call.waive()
            raise KeyboardInterrupt
        self.assertEqual(spent(acme), (100, 0))

    def test_threads_never_overspend(self) -> None:
        th, acme = self.client(), customer()

        def spend(_: int) -> bool:
            with suppress(Refused), th.call(acme, cost=50):
                return True
            return False

        with ThreadPoolExecutor(50) as threads:
            self.assertEqual(sum(threads.map(spend, range(50))), 20)
        self.assertEqual(spent(acme), (1000, 0))

    def test_money_stays_exact_and_terms_can_be_set_and_read(self) -> None:
        th, acme = self.client(), customer()
        th.set_tier(acme, {"tokens/minute": 10})
        th.set_account(acme, {"tier": acme, "allowance": None, "suspended": False})
        for payment in (*range(11), 0):
            th.grant(acme, f"payment-{payment}", 10**15 - 1)
        th.grant(acme, "gift", 2, expires_ms=4 * 10**12)
        self.assertEqual(th.charge(acme, cost=10).available, 11 * (10**15 - 1) - 8)
        th.refund(acme, "sorry", 2)
        self.assertEqual(account(acme)["balance"], 11 * (10**15 - 1) - 6)
        self.assertEqual((th.tier(acme), th.tier("none"), th.account("nobody")), ({"tokens/minute": "10"}, None, None))
        self.assertIn(acme, th.tiers())
        th.set_account(acme + "/ann")
        self.assertEqual(sorted(th.accounts(acme)), [acme, acme + "/ann"])
        th.delete_account(acme + "/ann")
        self.assertEqual((list(th.accounts(acme, customers=True)), list(th.accounts(acme, below=5))), ([acme], []))

    def test_bad_input_is_no_outage(self) -> None:
        th = self.client(on_outage="admit")
        self.assertRaises(TypeError, th.call, "a", tokens=1.5)
        self.assertRaises(TypeError, th.call, "a", token=1)
        self.assertRaises(ValueError, th.call, "a", tokens=-1)
        self.assertRaises(ValueError, Tallyhouse, on_outage="allow")
        with self.assertRaises(Rejected) as error:
            th.charge("a//b")
        self.assertEqual(error.exception.code, "ERR")
        with self.assertRaises(Refused) as refusal:
            th.charge("nobody")
        self.assertEqual((refusal.exception.limit, refusal.exception.retry_after_ms), ("unknown", None))
        self.assertIn("customer has not been set", str(refusal.exception))

    def test_a_path_that_is_no_text_is_neither_admitted_nor_kept(self) -> None:
        th = self.client(on_outage="admit", timeout=1)
        wrong: Any
        for wrong in None, b"acme", 7, "\ud800":
            self.assertRaises((TypeError, ValueError), th.call, wrong, cost=1)
            self.assertRaises((TypeError, ValueError), th.charge, wrong, cost=1)
        wrong = None
        self.assertRaises(TypeError, th.grant, "acme", wrong, 1)

    def test_an_end_waits_for_an_edge_that_has_too_many_connections(self) -> None:
        proxy, acme = Proxy(), customer()
        th = self.client(proxy.url)
        with th.call(acme, cost=100):
            proxy.is_full, proxy.seen = True, []
        until(lambda: len(proxy.seen) > 3 or self.lost)
        proxy.is_full = False
        until(lambda: th.waiting == 0)
        self.assertEqual((spent(acme), self.lost), ((100, 0), []))

    def test_money_that_only_looks_free_is_not_spent_again(self) -> None:
        proxy, acme = Proxy(), customer({"lease": 1000})
        th = self.client(proxy.url, lease=1)
        with th.call(acme, cost=1000):
            proxy.is_closed = True
        until(lambda: spent(acme) == (0, 0))
        proxy.faults, proxy.is_closed = {b"TH.END": "delay"}, False
        with self.assertRaises(Refused), th.call(acme, cost=1000):
            pass
        self.assertEqual(spent(acme), (1000, 0))

    def test_a_repeat_that_has_waited_for_its_connection_is_not_sent(self) -> None:
        proxy, acme = Proxy(has_windows=False), customer()
        th = self.client(proxy.url, keep=30)
        th.account(acme)
        proxy.faults = {b"TH.CHARGE": "lose reply", b"HELLO": "delay"}
        self.assertRaises(Unavailable, th.charge, acme, cost=1)
        self.assertEqual(sum(b"TH.CHARGE" in sent for sent in proxy.seen), 1)

    def test_a_spender_calls_over_tls_and_a_denial_is_no_outage(self) -> None:
        def guarded(credential: str) -> Tallyhouse:
            url = f"rediss://{credential}@{os.environ['TALLYHOUSE_GUARDED_EDGE']}"
            return self.client(url, on_outage="admit", redis={"ssl_ca_certs": os.environ["TALLYHOUSE_CA"]})

        ops, gateway = guarded("ops:the/secret+of/these+tests"), guarded("gateway:the/secret+of/these+tests")
        ops.set_account("acme", {"allowance": 10})
        with gateway.call("acme/ann", cost=3):
            pass
        self.assertEqual(gateway.charge("acme").available, 7)
        for code, th, name in ("NOPERM", gateway, "other"), ("NOAUTH", guarded("gateway:wrong"), "acme"):
            with self.assertRaises(Rejected) as error:
                th.charge(name)
            self.assertEqual(error.exception.code, code)

    def test_lost_replies_charge_once(self) -> None:
        proxy, acme = Proxy(), customer()
        th = self.client(proxy.url)
        proxy.faults = dict.fromkeys((b"TH.BEGIN", b"TH.END", b"TH.CHARGE", b"TH.GRANT"), "lose reply")
        with th.call(acme, cost=100) as call:
            call.used(cost=7)
        th.charge(acme, cost=20)
        th.grant(acme, "payment", 5)
        until(lambda: th.waiting == 0)
        level = account(acme)
        self.assertEqual((spent(acme), level["used"]["requests"], level["balance"]), ((27, 0), 2, 5))
        self.assertEqual((proxy.faults, self.lost), ({}, []))

    def test_an_end_in_doubt_is_not_repeated_once_its_receipt_may_be_gone(self) -> None:
        proxy, acme = Proxy(has_windows=False), customer()
        sure, unsure = self.client(proxy.url, keep=30), self.client(proxy.url, keep=30, lease=3)
        for th in sure, unsure:
            with th.call(acme, cost=100):
                proxy.faults = {b"TH.END": "lose reply and close"}
            until(lambda: proxy.is_closed)
            time.sleep(3.1)
            proxy.is_closed = False
            until(lambda: sure.waiting + unsure.waiting == 0)
        self.assertEqual([b"IFOPEN" in sent for sent in proxy.seen if b"TH.END" in sent and b"cost" in sent], [False, True, False, True])
        self.assertEqual(spent(acme), (200, 0))
        self.assertEqual([(lost.amounts, lost.may_have_run) for lost in self.lost], [({"cost": 100}, True)])

    def test_a_late_try_changes_nothing(self) -> None:
        for word in b"TH.BEGIN", b"TH.END":
            proxy, acme = Proxy(), customer()
            th = self.client(proxy.url, redis={"socket_timeout": 1})
            proxy.faults = {word: "hold"}
            with th.call(acme, cost=100):
                pass
            until(lambda: spent(acme) == (100, 0))  # noqa: B023
            proxy.release.set()
            until(proxy.delivered.is_set)
            self.assertEqual(spent(acme), (100, 0))

    def test_another_edge_is_tried(self) -> None:
        proxy, acme = Proxy(), customer()
        proxy.is_closed = True
        for _ in range(8):
            self.client(proxy.url, URL).charge(acme, cost=1)
        self.assertEqual(spent(acme), (8, 0))

    def test_a_long_call_is_renewed_and_one_that_has_lapsed_is_charged(self) -> None:
        acme = customer({"lease": 1000})
        with self.client().call(acme, cost=1), self.client(lease=1).call(acme, cost=100):
            time.sleep(2.1)
            until(lambda: account(acme)["held"] == 100)
        until(lambda: spent(acme) == (101, 0))

    def test_an_outage_means_what_the_caller_chose_and_loses_nothing(self) -> None:
        th, acme = self.client(), customer()
        stopping = self.client()
        with ExitStack() as calls:
            calls.enter_context(th.call(acme, cost=100))
            calls.enter_context(stopping.call(acme, cost=5))
            with outage():
                calls.close()
                with self.assertRaises(Unavailable), th.call(acme, cost=1):
                    self.fail("it was admitted")
                self.assertRaises(Unavailable, th.charge, acme, cost=1)
                with th.call(acme, cost=900, on_outage="admit") as call:
                    call.extend(cost=2000)
                self.assertIsNone(th.charge(acme, cost=30, on_outage="admit").available)
                stopping.close(timeout=0.1)
        until(lambda: th.waiting == 0)
        self.assertEqual(spent(acme), (2130, 1))
        self.assertEqual([lost.amounts for lost in self.lost], [{"cost": 5}])

    def test_calls_that_are_open_at_the_exit_are_ended_by_their_own_process(self) -> None:
        acme = customer()
        program = f"""if True:
            import os, sys, tallyhouse
            th = tallyhouse.Tallyhouse({URL!r}, timeout={PATIENCE})
            call = th.call({acme!r}, cost=100).__enter__()
            if os.fork() == 0:
                th.call({acme!r}, cost=20).__enter__()
                sys.exit()
            os.wait()
            call.used(cost=7)
        """
        subprocess.run([sys.executable, "-c", program], check=True, env=os.environ)
        self.assertEqual(spent(acme), (27, 0))
