# Each setting is a flag of "atoll serve", without the leading dashes.
# Check this file with: atoll serve --config /etc/atoll/atoll.yaml --show-settings

dir: /var/lib/atoll

# The nodes of one local network share a site. They find each other, and need seeds only to reach another site: any members of the mesh.
#site: hq
#seed: [192.0.2.1, 192.0.2.2]

# Apps on other machines need a password, and should have TLS.
#resp: 0.0.0.0:6379
#http: 0.0.0.0:7380
#password-file: password
#tls-cert: cert.pem
#tls-key: key.pem

# The web apps that may use the HTTP port from a browser.
#allow-origin: [https://board.example]
