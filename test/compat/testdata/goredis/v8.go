//go:build v8

package main

import "github.com/go-redis/redis/v8"

type client = redis.Client

func newClient(addr string) *client { return redis.NewClient(&redis.Options{Addr: addr}) }
