package check

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/minio/minlz"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/tallyhouse/tallyhouse/internal/lab/accountcheck"
)

// FileOptions tune Files.
type FileOptions struct {
	Options
	// Uncertainty is added to that which each file states for its clock.
	Uncertainty time.Duration
	// TempDir needs about 40 bytes a command. Empty means the system's.
	TempDir string
	// Workers shards are in memory at once. Zero means one a core, up to 8.
	Workers int
	// ShardOps is the size to aim for. Zero means 200,000.
	ShardOps int
	// Progress, if set, hears how many commands have been through a stage.
	Progress func(stage string, done, total int64)
}

const maxShards = 4096

// Files judges the recording made of the given record files, which must hold
// every command that ever touched their keys. It reads them twice: to learn
// which keys are joined, and to deal whole groups out to shards on disk. Memory
// then depends on the largest group, not on the length of the recording.
func Files(ctx context.Context, paths []string, o FileOptions) (Report, error) {
	if o.Progress == nil {
		o.Progress = func(string, int64, int64) {}
	}
	d := &dealer{options: o, joined: map[uint64]int32{}}
	if err := d.survey(ctx, paths); err != nil {
		return Report{}, err
	}
	dir, err := os.MkdirTemp(o.TempDir, "tallyhouse-check-")
	if err != nil {
		return Report{}, err
	}
	defer os.RemoveAll(dir)
	d.dir, d.shards = dir, make([]Block, min(1+d.total/int64(cmp.Or(o.ShardOps, 200_000)), maxShards))
	if err := d.deal(ctx, paths); err != nil {
		return Report{}, err
	}
	return d.judge(ctx)
}

type dealer struct {
	options FileOptions
	total   int64
	// joined gives a set to the hash of each key of a many-key command.
	joined map[uint64]int32
	sets   disjointSets
	dir    string
	shards []Block
}

func (d *dealer) survey(ctx context.Context, paths []string) error {
	hosts, unstated := map[string]bool{}, false
	for _, path := range paths {
		header, err := readRecord(path, func(op rawOp) {
			if _, others := keysOf(op); len(others) > 1 {
				for _, key := range others[1:] {
					d.sets.join(d.setOf(others[0]), d.setOf(key))
				}
			}
			if d.total++; d.total%(1<<20) == 0 {
				d.options.Progress("reading", d.total, 0)
			}
		})
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		hosts[header.Host], unstated = true, unstated || header.Uncertainty == 0
	}
	if len(hosts) > 1 && unstated && d.options.Uncertainty == 0 {
		return errors.New("the records come from several machines; say how far their clocks may be from true with --clock-uncertainty")
	}
	return nil
}

func (d *dealer) setOf(key string) int32 {
	hash := xxh3.HashString(key)
	set, known := d.joined[hash]
	if !known {
		set = d.sets.add()
		d.joined[hash] = set
	}
	return set
}

var oneKeyCommands = map[string]bool{
	"TH.ADD": true, "TH.DEBIT": true, "TH.TAKE": true, "TH.WINDOW": true, "TH.SLIDE": true, "TH.RESERVE": true, "TH.SETTLE": true,
	"GET": true, "SET": true, "INCRBY": true,
}

// keysOf gives the hash of an op's first key, and all its keys if it may have
// more than one. The common commands are not parsed any further than that.
func keysOf(op rawOp) (first uint64, all []string) {
	var lines [5][]byte // *n $n name $n key
	rest := op.request
	for i := range lines {
		lines[i], rest, _ = bytes.Cut(rest, []byte("\r\n"))
	}
	if oneKeyCommands[string(lines[2])] && len(lines[3]) > 0 && string(lines[3][1:]) == strconv.Itoa(len(lines[4])) {
		return xxh3.Hash(lines[4]), nil
	}
	parsed := op.op()
	if isOnAccounts(parsed) {
		return xxh3.HashString(accountcheck.Customer(parsed.Args)), nil
	}
	c, err := parseCommand(&parsed, reply{}, nil)
	if err != nil {
		return 0, nil // Recording will object to it.
	}
	return xxh3.HashString(c.keys[0]), c.keys
}

func (d *dealer) deal(ctx context.Context, paths []string) (failure error) {
	var dealt int64
	widen := int64(d.options.Uncertainty)
	for file, path := range paths {
		_, err := readRecord(path, func(op rawOp) {
			hash, _ := keysOf(op)
			if hash == noCustomer {
				d.noteTierChange(op.op(), widen)
			}
			if set, ok := d.joined[hash]; ok {
				hash = uint64(d.sets.find(set))
			}
			if op.conn != 0 {
				op.conn = op.conn*uint64(len(paths)) + uint64(file)
			}
			shard := int(hash % uint64(len(d.shards)))
			d.shards[shard].Add(op.conn, op.call-widen, op.ret+widen, op.request, op.reply)
			if d.shards[shard].Full() {
				failure = cmp.Or(failure, d.spill(shard))
			}
			if dealt++; dealt%(1<<20) == 0 {
				d.options.Progress("sorting", dealt, d.total)
			}
		})
		if err = cmp.Or(err, failure, ctx.Err()); err != nil {
			return err
		}
	}
	for shard := range d.shards {
		failure = cmp.Or(failure, d.spill(shard))
	}
	return failure
}

// noCustomer is the hash of the commands on tiers.
var noCustomer = xxh3.HashString("")

// noteTierChange keeps a TH.TIER SET for every shard, since any customer may use that tier.
func (d *dealer) noteTierChange(op Op, widen int64) {
	if op.Call, op.Return = op.Call-widen, op.Return+widen; accountcheck.SetsTier(op.Args) {
		d.options.tierChanges = append(d.options.tierChanges, op.onAccounts())
	}
}

func (d *dealer) path(shard int) string { return filepath.Join(d.dir, strconv.Itoa(shard)) }

// spill opens the file each time, so that shards do not use up descriptors.
func (d *dealer) spill(shard int) error {
	file, err := os.OpenFile(d.path(shard), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	b := &d.shards[shard]
	packed, err := minlz.Encode(nil, b.data, minlz.LevelFastest)
	if err == nil {
		err = writeBlock(file, packed)
	}
	*b = Block{data: b.data[:0]}
	return errors.Join(err, file.Close())
}

func (d *dealer) load(shard int) (ops []Op, err error) {
	file, err := os.Open(d.path(shard))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := bufio.NewReader(file)
	for packed, block := []byte(nil), []byte(nil); err == nil; {
		if packed, err = readBlock(r, packed); err == io.EOF {
			return ops, nil
		} else if err != nil {
			break
		}
		if block, err = minlz.Decode(block[:cap(block)], packed); err == nil {
			err = eachEntry(block, func(op rawOp) { ops = append(ops, op.op()) })
		}
	}
	return nil, fmt.Errorf("reading back %s: %w", d.path(shard), err)
}

func (d *dealer) judge(ctx context.Context) (Report, error) {
	var (
		mu     sync.Mutex
		report Report
	)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(cmp.Or(d.options.Workers, min(runtime.GOMAXPROCS(0), 8)))
	d.options.stop = ctx.Done()
	for shard := range d.shards {
		workers.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			ops, err := d.load(shard)
			part := Recording(ops, d.options.Options)
			mu.Lock()
			defer mu.Unlock()
			report.merge(part)
			d.options.Progress("judging", report.Commands, d.total)
			return cmp.Or(err, ctx.Err())
		})
	}
	err := workers.Wait()
	if err == nil && report.Commands != d.total {
		err = fmt.Errorf("judged %d commands of %d: the records changed while they were read", report.Commands, d.total)
	}
	return report, err
}
