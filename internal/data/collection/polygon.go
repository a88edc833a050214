package collection

import "math"

// Enclose makes a the polygon with these corners. Its sides are straight in degrees, and distances are from its middle.
func (a *Area) Enclose(corners []Point) {
	var x, y, z float64
	for _, p := range corners {
		up, level := math.Sincos(p.Latitude * degree)
		x, y, z = x+level*math.Cos(p.Longitude*degree), y+level*math.Sin(p.Longitude*degree), z+up
	}
	a.Corners, a.Unit, a.Centre = corners, 1, Point{math.Atan2(y, x) / degree, math.Atan2(z, math.Hypot(x, y)) / degree}
}

// encloses counts the sides that a line from p to the east crosses.
func (a *Area) encloses(p Point) (inside bool) {
	from := a.Corners[len(a.Corners)-1]
	for _, to := range a.Corners {
		if to.Latitude > p.Latitude != (from.Latitude > p.Latitude) &&
			p.Longitude < (from.Longitude-to.Longitude)*(p.Latitude-to.Latitude)/(from.Latitude-to.Latitude)+to.Longitude {
			inside = !inside
		}
		from = to
	}
	return inside
}

func boundsOf(corners []Point) (least, most Point) {
	least, most = corners[0], corners[0]
	for _, p := range corners {
		least, most = Point{min(least.Longitude, p.Longitude), min(least.Latitude, p.Latitude)}, Point{max(most.Longitude, p.Longitude), max(most.Latitude, p.Latitude)}
	}
	return least, most
}
