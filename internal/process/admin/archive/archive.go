// Package archive keeps backups in S3-compatible storage.
//
// Each backup is a folder there, named for its time:
//
//	s3://bucket/prefix/20270108T190000Z/cluster.backup   or a file for each group
//	s3://bucket/prefix/20270108T190000Z/contents.json
//
// The contents are written last and removed first, so a backup is whole exactly if it has them.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	scheme       = "s3://"
	nameLayout   = "20060102T150405Z"
	contentsFile = "contents.json"
	backupSuffix = ".backup"
	clusterFile  = "cluster" + backupSuffix
)

// IsPlace reports whether a command's argument names a place in such storage, and not a file.
func IsPlace(argument string) bool { return strings.HasPrefix(strings.ToLower(argument), scheme) }

// Service says where the storage is.
type Service struct {
	// Endpoint is a URL. Without a scheme, it is reached over HTTPS. Empty means Amazon's.
	Endpoint string
	// Region is asked of the service if it is empty.
	Region string
}

func (s Service) connect(keys *credentials.Credentials) (*minio.Client, error) {
	address := cmp.Or(s.Endpoint, "https://s3.amazonaws.com")
	if !strings.Contains(address, "://") {
		address = "https://" + address
	}
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.User != nil || strings.Trim(u.Path, "/") != "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, errors.New("--s3-endpoint, or AWS_ENDPOINT_URL, is a URL with no user or path, such as https://storage.example.com:9000")
	}
	if found, err := keys.GetWithContext(nil); err != nil || found.AccessKeyID == "" || found.SecretAccessKey == "" {
		return nil, errors.New("there is no key for the storage: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or name a file in AWS_SHARED_CREDENTIALS_FILE")
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	return minio.New(u.Host, &minio.Options{Creds: keys, Secure: u.Scheme == "https", Region: s.Region, Transport: endingStalls(transport)})
}

// Archive is the backups under one prefix of a bucket.
type Archive struct {
	client         *minio.Client
	keys           *credentials.Credentials
	bucket, prefix string
	// named is the one backup that the place names, or zero.
	named time.Time
}

// Open takes s3://bucket/prefix, or the place of one backup. It asks the service nothing yet.
func (s Service) Open(place string) (*Archive, error) {
	bucket, prefix, _ := strings.Cut(place[len(scheme):], "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("%s is not like s3://bucket/prefix: %w", place, err)
	}
	a := &Archive{bucket: bucket, prefix: path.Clean("/" + prefix)}
	if named, err := time.Parse(nameLayout, path.Base(a.prefix)); err == nil {
		a.prefix, a.named = path.Dir(a.prefix), named
	}
	a.prefix = strings.TrimLeft(a.prefix+"/", "/")
	var err error
	a.keys = credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	a.client, err = s.connect(a.keys)
	return a, err
}

func (a *Archive) String() string { return scheme + path.Join(a.bucket, a.prefix) }

func (a *Archive) placeOf(at time.Time) string { return a.String() + "/" + at.Format(nameLayout) }

func (a *Archive) keyOf(at time.Time, file string) string {
	return a.prefix + at.Format(nameLayout) + "/" + file
}

// Stored is one backup in an archive.
type Stored struct {
	Place string    `json:"place"`
	Time  time.Time `json:"time"`
	Bytes int64     `json:"bytes"`
	Keys  int64     `json:"keys"`
	// Customers are those that have accounts.
	Customers int64 `json:"customers"`
	// Clusters names the cluster, or each group of a store.
	Clusters []string `json:"clusters"`
	// Slots is empty unless it has only one group of a store.
	Slots string `json:"slots,omitempty"`
	// Salvaged means that its state may be far older than its Time.
	Salvaged bool `json:"salvaged,omitempty"`

	// files are all of its objects but the contents.
	files   []string
	isWhole bool
	// finishedAt is by the storage's clock.
	finishedAt time.Time
	// contents is nil if it is unfinished, or has the flaw that they cannot be used.
	contents contents
	flaw     error
}

// List returns the whole backups, oldest first.
func (a *Archive) List(ctx context.Context) ([]Stored, error) {
	all, err := a.listAll(ctx)
	if err == nil {
		err = a.describe(ctx, all)
	}
	return slices.DeleteFunc(all, func(s Stored) bool { return !s.isWhole }), err
}

// listAll has the unfinished ones too. It leaves out any object that we would not have made.
func (a *Archive) listAll(ctx context.Context) ([]Stored, error) {
	byTime := map[time.Time]Stored{}
	for object := range a.client.ListObjectsIter(ctx, a.bucket, minio.ListObjectsOptions{Prefix: a.prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, fmt.Errorf("cannot list %s: %w", a, object.Err)
		}
		name, file, _ := strings.Cut(strings.TrimPrefix(object.Key, a.prefix), "/")
		at, err := time.Parse(nameLayout, name)
		if err != nil || file != contentsFile && !isBackupFile(file) && !isClaim(file) {
			continue
		}
		s := byTime[at]
		s.Place, s.Time = a.placeOf(at), at
		if file == contentsFile {
			s.isWhole, s.finishedAt = true, object.LastModified
		} else {
			s.files, s.Bytes = append(s.files, file), s.Bytes+object.Size
		}
		byTime[at] = s
	}
	all := make([]Stored, 0, len(byTime))
	for _, s := range byTime {
		all = append(all, s)
	}
	slices.SortFunc(all, func(a, b Stored) int { return cmp.Compare(a.Place, b.Place) })
	return all, ctx.Err()
}

func isBackupFile(name string) bool { return path.Ext(name) == backupSuffix && path.Base(name) == name }

// abandonedAfter is longer than any upload takes, so that what another process is still writing is left alone.
const abandonedAfter = 24 * time.Hour

// succeeds reports that a backup has the later state of every cluster in another. A split only adds a cluster.
// One that is founded anew or restored has a new name, and may lack what the one before it had.
func (s Stored) succeeds(other Stored) bool {
	isMissing := func(name string) bool { return name == "" || !slices.Contains(s.Clusters, name) }
	return other.contents != nil && other.Slots == s.Slots && !other.Salvaged && !slices.ContainsFunc(other.Clusters, isMissing)
}

// Prune removes abandoned uploads, and all but so many of the newest backups that the one just saved succeeds.
// No other backup counts or goes. It returns what it has removed.
func (a *Archive) Prune(ctx context.Context, saved Stored, keep int) (removed []string, err error) {
	all, err := a.listAll(ctx)
	if err == nil {
		err = a.describe(ctx, all)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range slices.Backward(all) {
		counts := saved.succeeds(s)
		if counts {
			keep--
		}
		surplus, abandoned := counts && keep < 0, !s.isWhole && time.Since(s.Time) >= abandonedAfter
		if !surplus && !abandoned {
			continue
		}
		for _, file := range append([]string{contentsFile}, s.files...) {
			if err := a.client.RemoveObject(ctx, a.bucket, a.keyOf(s.Time, file), minio.RemoveObjectOptions{}); err != nil {
				return removed, fmt.Errorf("cannot remove %s: %w", s.Place, err)
			}
		}
		removed = append(removed, s.Place)
	}
	return removed, nil
}
