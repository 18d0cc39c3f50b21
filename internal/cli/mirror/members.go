package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/client"
)

// behindMax is long, since a change of member costs a scan of every document.
const behindMax = time.Minute

var errBehind = errors.New("its member is behind, and another is not")

// choose returns the first member that gives its feed and has not been behind for long, or else the first that gives it.
func (m *mirror) choose(ctx context.Context) (chosen *client.Client, _ error) {
	rank := func(member *client.Client) int {
		return map[string]int{m.prefer: -1, m.shun: 1}[member.URL()]
	}
	var failures []error
	var cluster string
	allLasting := true
	for _, member := range slices.SortedStableFunc(slices.Values(m.Members), func(a, b *client.Client) int { return rank(a) - rank(b) }) {
		found, behind, err := m.probe(ctx, member)
		if err != nil {
			allLasting = allLasting && isRefusal(err)
			failures = append(failures, fmt.Errorf("%s: %w", member.URL(), err))
			continue
		} else if chosen == nil || !behind {
			chosen, cluster = member, found
		}
		if !behind {
			break
		}
	}
	if chosen == nil && allLasting {
		return nil, lasting{errors.Join(failures...)}
	} else if chosen == nil {
		return nil, errors.Join(failures...)
	}
	for _, err := range failures {
		m.Logger.Warn("passing over a member", "error", err)
	}
	m.cluster = cmp.Or(m.cluster, cluster)
	return chosen, nil
}

var errOtherCluster = errors.New("it is not of the cluster that the table mirrors: give another --url, or another --table")

// probe passes a member that gives its feed, and returns its cluster. That is empty from release 3.0.
func (m *mirror) probe(ctx context.Context, member *client.Client) (cluster string, behind bool, _ error) {
	member = member.Fork() // whose session is then forgotten
	status, err := member.Status(ctx)
	if err != nil {
		return "", false, err
	} else if m.cluster != "" && status.Cluster != "" && status.Cluster != m.cluster {
		return "", false, errOtherCluster
	} else if _, err := member.Changes(ctx, client.Now, m.Prefix, 1); err != nil {
		return "", false, err
	}
	since, behind := member.Behind()
	return status.Cluster, behind && since >= m.behindMax, nil
}

// isRefusal reports whether a member would give the same answer however often it was asked.
func isRefusal(err error) bool {
	return slices.ContainsFunc([]error{
		errOtherCluster, client.ErrUnauthenticated, client.ErrForbidden, client.ErrMemberRemoved, client.ErrMemberOnly, client.ErrBadKey,
	}, func(refusal error) bool { return errors.Is(err, refusal) })
}

func (m *mirror) anotherIsCurrent(ctx context.Context, url string) bool {
	return slices.ContainsFunc(m.Members, func(member *client.Client) bool {
		if member.URL() == url {
			return false
		}
		_, behind, err := m.probe(ctx, member)
		return err == nil && !behind
	})
}
