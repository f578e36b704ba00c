package resp

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyhouse/tallyhouse/internal/serving/syntax"
)

// sentinelTopics are the channels and patterns on which clients wait for a Sentinel's news. There never is any, since the
// master stays where it is. No other may be subscribed to: its subscriber would wait for messages that cannot come.
var sentinelTopics = [...]string{
	"+switch-master", "switch-master", "+sdown", "-sdown", "[-+]sdown", "+odown", "-odown", "[-+]odown",
	"+slave", "+sentinel", "+reboot", "+slave-reconf-done", "+replica-reconf-done",
}

type topicKind uint8

const (
	channels topicKind = iota
	patterns
)

// subscriptions has, for each kind, a bit for each of sentinelTopics.
type subscriptions [2]uint16

func (s subscriptions) count() int {
	return bits.OnesCount16(s[channels]) + bits.OnesCount16(s[patterns])
}

// subscribing and unsubscribing make rows of the table of commands.
func subscribing(name string, kind topicKind, syntax string) *commandSpec {
	return answered(name, -2, quick, func(r *request, topics [][]byte) error {
		if err := checkTopics(r, topics); err != nil {
			return err
		}
		for _, topic := range topics {
			r.subscriptions[kind] |= topicBit(topic)
			confirmTopic(r, name, topic)
		}
		return nil
	}, syntax, "Waits for a Sentinel's news, of which there is none.")
}

func unsubscribing(name string, kind topicKind, syntax string) *commandSpec {
	return answered(name, -1, quick, func(r *request, topics [][]byte) error {
		if err := checkTopics(r, topics); err != nil {
			return err
		}
		if len(topics) == 0 {
			topics = r.subscriptions.topics(kind)
		}
		if len(topics) == 0 {
			confirmTopic(r, name, nil)
		}
		for _, topic := range topics {
			r.subscriptions[kind] &^= topicBit(topic)
			confirmTopic(r, name, topic)
		}
		return nil
	}, syntax, "Stops waiting for a Sentinel's news.")
}

func (s subscriptions) topics(kind topicKind) (topics [][]byte) {
	for i, topic := range sentinelTopics {
		if s[kind]&(1<<i) != 0 {
			topics = append(topics, []byte(topic))
		}
	}
	return topics
}

// topicBit is zero for a topic that is not a Sentinel's.
func topicBit(topic []byte) uint16 {
	if i := slices.Index(sentinelTopics[:], string(topic)); i >= 0 {
		return 1 << i
	}
	return 0
}

func checkTopics(r *request, topics [][]byte) error {
	for _, topic := range topics {
		if topicBit(topic) == 0 {
			return fmt.Errorf("ERR Tallyhouse publishes nothing, so '%s' cannot be subscribed to: keep it in Redis", syntax.Clip(topic))
		}
	}
	if len(topics) > len(sentinelTopics) { // each has a reply, which is longer than its name
		return fmt.Errorf("ERR a command may name at most %d channels", len(sentinelTopics))
	}
	_, err := r.server.config.Announcement.master()
	return err
}

func confirmTopic(r *request, verb string, topic []byte) {
	r.reply.push(3)
	r.reply.text(verb)
	if topic == nil {
		r.reply.null()
	} else {
		r.reply.bulk(topic)
	}
	r.reply.integer(int64(r.subscriptions.count()))
}
