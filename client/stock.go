package client

import "context"

// Stock adds units to a site's share of a stock, which it makes if the key is missing. It returns the total.
// An empty site is the node's own. A stock is a count that cannot go below zero, even across a split. [Client.Get] gives its total.
func (c *Client) Stock(ctx context.Context, key, site string, units int64) (total int64, err error) {
	return as[int64](c.Do(ctx, "ATOLL.STOCK", key, site, units))
}

// Take takes units from a stock, and returns the total that is left as far as the node's island knows.
// With [ErrNoStock] or [ErrNoShare] it has taken nothing.
func (c *Client) Take(ctx context.Context, key string, units int64) (total int64, err error) {
	return as[int64](c.Do(ctx, "ATOLL.TAKE", key, units))
}

// Put returns units to a stock, in the share of the node's site. It returns the total.
func (c *Client) Put(ctx context.Context, key string, units int64) (total int64, err error) {
	return as[int64](c.Do(ctx, "ATOLL.PUT", key, units))
}

// sharesOf reads a list of sites and their units.
func sharesOf(reply any) map[string]int64 {
	shares := map[string]int64{}
	for list, _ := reply.([]any); len(list) >= 2; list = list[2:] {
		site, _ := list[0].(string)
		shares[site], _ = list[1].(int64)
	}
	return shares
}
