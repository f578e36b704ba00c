package local

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyhouse/tallyhouse/internal/process/admin/backup"
	"github.com/tallyhouse/tallyhouse/internal/serving/front/envoy/rules"
)

// Group returns the replicas of one group, by id.
func (c *Cluster) Group(number int) []*Process {
	return c.Replicas[number*c.config.Replicas:][:c.config.Replicas]
}

// List gives one address of every replica, as a flag takes them.
func (c *Cluster) List(field func(*Process) string) string {
	var groups []string
	for group := range slices.Chunk(c.Replicas, c.config.Replicas) {
		groups = append(groups, strings.Join(each(group, field), ","))
	}
	return strings.Join(groups, "/")
}

// founding returns the start of the command that formats the folders of each group.
func (c Config) founding() (verbs [][]string, err error) {
	if c.Backup != "" {
		return c.restoring()
	}
	if c.Groups == 1 {
		return [][]string{{"init"}}, nil
	}
	together, err := c.prefixes()
	store := "dev-" + strings.ToLower(rand.Text()[:8])
	for group := range c.Groups {
		verbs = append(verbs, []string{"init", "--store", store, "--slots", fmt.Sprint(group, "/", c.Groups), "--together", strings.Join(together, ",")})
	}
	return verbs, err
}

func (c Config) restoring() (verbs [][]string, err error) {
	files, err := backup.Files(c.Backup)
	if err == nil && len(files) != c.Groups {
		err = fmt.Errorf("%s needs --groups %d", c.Backup, len(files))
	}
	if c.Groups == 1 {
		return [][]string{{"restore", "--whole-store", c.Backup}}, err
	}
	for group := range c.Groups {
		verbs = append(verbs, []string{"restore", c.Backup, "--whole-store", "--group", strconv.Itoa(group)})
	}
	return verbs, err
}

// prefixes adds Envoy's domains, so that their keys have the same names as in one cluster.
func (c Config) prefixes() ([]string, error) {
	prefixes := slices.Clone(c.Together)
	if c.Rules == "" {
		return prefixes, nil
	}
	folder, err := rules.Open(c.Rules)
	if err != nil {
		return nil, err
	}
	for domain := range folder.Rules().Labels {
		prefixes = append(prefixes, string(rules.KeyPrefix(domain)))
	}
	return slices.Compact(prefixes), nil
}

// size is as in "a cluster of 5 replicas".
func (c Config) size() string {
	if c.Groups > 1 {
		return fmt.Sprint(c.Groups, " groups of ", c.Replicas)
	}
	return fmt.Sprint(c.Replicas)
}
