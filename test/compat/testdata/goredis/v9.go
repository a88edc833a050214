//go:build !v8

package main

import "github.com/redis/go-redis/v9"

type client = redis.Client

func newClient(addr string) *client { return redis.NewClient(&redis.Options{Addr: addr}) }
