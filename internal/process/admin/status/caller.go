package status

import "github.com/tallyhouse/tallyhouse/internal/process/auth"

// Caller says who an operator's tool is to the cluster.
type Caller struct {
	User, SecretFile string
	// CA is the file of the authority that signed the replicas' certificates. It turns TLS on.
	CA string
}

// Client reads the caller's files, and returns a client that shows its credentials.
func (c Caller) Client() (Client, error) {
	certs, err := auth.LoadCerts(auth.CertFiles{CA: c.CA})
	client := NewClient(certs.Client())
	if err != nil || c.SecretFile == "" {
		return client, err
	}
	secret, err := auth.ReadSecret(c.SecretFile)
	client.Authorization = "Bearer " + c.User + ":" + secret
	return client, err
}
