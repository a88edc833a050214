package main

import "runtime/debug"

// release heads the changelog. Go knows no version of a module that is built from a checkout.
const release = "0.7.0"

// version is the release, and the commit if the build recorded it.
func version() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return release
	}
	return versionOf(info.Settings)
}

func versionOf(settings []debug.BuildSetting) string {
	var commit, changed string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			commit = "+" + s.Value[:min(len(s.Value), 7)]
		case s.Key == "vcs.modified" && s.Value == "true":
			changed = ".modified"
		}
	}
	return release + commit + changed
}
