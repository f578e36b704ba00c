package status

import (
	"context"
	"encoding/json"
	"net/http"
)

// Vouch tells the replica at addr that its folder is not an old copy, and reports whether it was in doubt.
func (c Client) Vouch(ctx context.Context, addr string) (needed bool, err error) {
	body, err := c.Do(ctx, http.MethodPost, addr, "/admin/vouch")
	if err != nil {
		return false, err
	}
	defer body.Close()
	var answer map[string]bool
	err = json.NewDecoder(body).Decode(&answer)
	return answer["needed"], err
}
